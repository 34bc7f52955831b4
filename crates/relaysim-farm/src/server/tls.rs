//! The coordinator's certificate: the operator's, which follows its files, or a generated one.

use super::HttpError;
use crate::Token;
use crate::certificate_proof::{CERTIFICATE_PATH, MAX_TOKEN_COUNT, ProofRequest};
use axum::extract::DefaultBodyLimit;
use axum::routing::post;
use axum::{Json, Router};
use axum_server::tls_rustls::RustlsConfig;
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair};
use relaysim_campaign::CampaignError;
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// This request needs no token.
const MAX_PROOF_REQUEST_BYTES: usize = 4096;
const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// The origin of a coordinator's certificate.
pub enum TlsSource {
    /// The PEM files of a certificate chain and its private key, which clients verify against their roots.
    Files(PathBuf, PathBuf),
    /// A result of [`generate_certificate`], which clients verify with their token.
    Generated(String),
}

/// Returns a self-signed certificate for `host_names` that never expires, and its random private key, in PEM format.
pub fn generate_certificate(host_names: Vec<String>) -> Result<String, rcgen::Error> {
    let (key, mut parameters) = (KeyPair::generate()?, CertificateParams::new(host_names)?);
    // A client can trust the certificates of several coordinators, which it looks up by their subject.
    parameters.distinguished_name.push(DnType::CommonName, format!("relaysim {}", uuid::Uuid::new_v4()));
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    Ok(parameters.self_signed(&key)?.pem() + &key.serialize_pem())
}

/// Returns the configuration, and the routes that prove a generated certificate to the holders of `tokens`.
pub(super) async fn configure_tls(
    source: TlsSource,
    mut tokens: Vec<Token>,
) -> Result<(RustlsConfig, Router), CampaignError> {
    let pem = match source {
        TlsSource::Files(certificate, key) => return Ok((watch_certificate(certificate, key).await?, Router::new())),
        TlsSource::Generated(pem) => pem.into_bytes(),
    };
    let create_error = |error: &dyn std::error::Error| {
        CampaignError::InvalidInput(format!("the generated certificate is damaged, so delete its file: {error}"))
    };
    let certificate = CertificateDer::from_pem_slice(&pem).map_err(|error| create_error(&error))?;
    let config = RustlsConfig::from_pem(pem.clone(), pem).await.map_err(|error| create_error(&error))?;
    tokens.dedup_by(|first, second| first.matches_secret(second.expose_secret()));
    assert!(tokens.len() <= MAX_TOKEN_COUNT, "a coordinator has at most {MAX_TOKEN_COUNT} tokens");
    let secrets = Arc::new((tokens, certificate));
    let prove_certificate = async move |Json(request): Json<ProofRequest>| {
        request.create_response(&secrets.0, &secrets.1).map(Json).map_err(HttpError::from)
    };
    let route = post(prove_certificate).layer(DefaultBodyLimit::max(MAX_PROOF_REQUEST_BYTES));
    Ok((config, Router::new().route(CERTIFICATE_PATH, route)))
}

/// Loads the PEM files, and starts a task that reloads them. While they are invalid, the last valid pair stays in use.
async fn watch_certificate(certificate: PathBuf, key: PathBuf) -> Result<RustlsConfig, CampaignError> {
    let context = format!("cannot load {} and {}", certificate.display(), key.display());
    let config = RustlsConfig::from_pem_file(&certificate, &key).await;
    let config = config.map_err(|error| CampaignError::InvalidInput(format!("{context}: {error}")))?;
    let reloaded_config = config.clone();
    tokio::spawn(async move {
        let mut was_valid = true;
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let result = reloaded_config.reload_from_pem_file(&certificate, &key).await;
            if let (Err(error), true) = (&result, was_valid) {
                tracing::warn!("{context}, so the previous certificate stays in use: {error}");
            }
            was_valid = result.is_ok();
        }
    });
    Ok(config)
}
