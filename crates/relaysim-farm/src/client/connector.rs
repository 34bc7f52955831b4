//! The decision whether a server may see the token: by its address, by a root certificate, or by the token itself.

use relaysim_campaign::{CampaignError, format_error};
use reqwest::{Certificate, Client, ClientBuilder, Url};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// The environment variable of [`ClientSecurity::allows_plain_http`].
pub const PLAIN_HTTP_VARIABLE: &str = "RELAYSIM_PLAIN_HTTP";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A TCP load balancer can have several coordinators behind one URL.
const MAX_PINNED_CERTIFICATE_COUNT: usize = 16;

/// Deviations from the default, which is TLS beyond loopback, verified by the system's roots or by the token.
#[derive(Clone, Debug, Default)]
pub struct ClientSecurity {
    /// In PEM format. Only these are trusted.
    pub ca_certificates: Option<Vec<u8>>,
    /// Whether an `http` URL beyond loopback is used as it is, instead of with the scheme `https`.
    pub allows_plain_http: bool,
}

/// The HTTP clients for one coordinator.
#[derive(Debug)]
pub(super) struct Connector {
    pub url: Url,
    /// Whether a certificate that no root has signed can be verified with the token.
    pub accepts_proof: bool,
    root_client: Client,
    /// The certificates that the token has verified, oldest first, and the client that trusts only those.
    pinned: Mutex<Option<(Vec<Certificate>, Client)>>,
}

impl Connector {
    pub fn new(mut url: Url, security: &ClientSecurity) -> Result<Self, CampaignError> {
        if !security.allows_plain_http && !is_local_url(&url) {
            url.set_scheme("https").expect("the scheme is http or https");
        }
        let accepts_proof = url.scheme() == "https" && security.ca_certificates.is_none();
        let trust_only_listed_roots = || {
            let roots = Certificate::from_pem_bundle(security.ca_certificates.as_deref().unwrap_or_default())?;
            create_builder(&url).tls_certs_only(roots).build()
        };
        // The first fails on a machine without root certificates.
        let system_client = accepts_proof.then(|| create_builder(&url).build().ok()).flatten();
        let root_client = system_client.map_or_else(trust_only_listed_roots, Ok).map_err(convert_error)?;
        Ok(Self { url, accepts_proof, root_client, pinned: Mutex::default() })
    }

    /// Returns a client that connects only to a verified server.
    pub fn get_client(&self) -> Client {
        self.lock_pinned().as_ref().map_or(&self.root_client, |(_, client)| client).clone()
    }

    /// Returns a client that accepts any certificate, so it must not send the token.
    pub fn create_unverified_client(&self) -> Result<Client, CampaignError> {
        create_builder(&self.url).tls_danger_accept_invalid_certs(true).build().map_err(convert_error)
    }

    /// Trusts the self-signed `certificate`, in DER format, instead of the roots.
    pub fn pin_certificate(&self, certificate: &[u8]) -> Result<(), CampaignError> {
        let mut pinned = self.lock_pinned();
        let mut certificates = pinned.take().map(|(certificates, _)| certificates).unwrap_or_default();
        certificates.push(Certificate::from_der(certificate).map_err(convert_error)?);
        certificates.drain(..certificates.len().saturating_sub(MAX_PINNED_CERTIFICATE_COUNT));
        // Only the coordinator has the key, and it cannot know each name under which it is reached.
        let builder = create_builder(&self.url).tls_certs_only(certificates.clone());
        let client = builder.tls_danger_accept_invalid_hostnames(true).build().map_err(convert_error)?;
        *pinned = Some((certificates, client));
        Ok(())
    }

    /// Trusts the roots again.
    pub fn unpin_certificates(&self) {
        *self.lock_pinned() = None;
    }

    fn lock_pinned(&self) -> MutexGuard<'_, Option<(Vec<Certificate>, Client)>> {
        self.pinned.lock().expect("no holder of the lock panics")
    }
}

fn create_builder(url: &Url) -> ClientBuilder {
    let builder = Client::builder().connect_timeout(CONNECT_TIMEOUT).redirect(reqwest::redirect::Policy::none());
    // A proxy would connect to itself, and a name server could resolve a name below `localhost` to any address.
    let loopback_addresses = [(Ipv4Addr::LOCALHOST, 0).into(), (Ipv6Addr::LOCALHOST, 0).into()];
    match url.host_str().filter(|_| is_local_url(url)) {
        Some(host) => builder.no_proxy().resolve_to_addrs(host, &loopback_addresses),
        None => builder,
    }
}

fn convert_error(error: reqwest::Error) -> CampaignError {
    CampaignError::InvalidInput(format!("cannot configure TLS: {}", format_error(&error)))
}

/// Returns whether `url` names this machine.
pub(super) fn is_local_url(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default();
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) => address.to_canonical().is_loopback() || address.is_unspecified(),
        Err(_) => host.trim_end_matches('.').rsplit('.').next() == Some("localhost"),
    }
}
