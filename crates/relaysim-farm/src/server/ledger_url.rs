//! The translation of a libpq URL for sqlx, which would ignore several of libpq's TLS requirements.

use percent_encoding::percent_decode_str;
use relaysim_campaign::CampaignError;
use reqwest::Url;
use rustix::fs::{MemfdFlags, memfd_create};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::IntoRawFd;

/// A root certificate in base64, which is the default of `sslrootcert`.
const ROOT_CERTIFICATE_VARIABLE: &str = "RELAYSIM_LEDGER_CA";

/// The parameters that sqlx implements.
const SUPPORTED_PARAMETERS: [&str; 12] = [
    "sslmode",
    "sslrootcert",
    "sslcert",
    "sslkey",
    "host",
    "hostaddr",
    "port",
    "dbname",
    "user",
    "password",
    "application_name",
    "options",
];

/// Parameters that sqlx lacks, with the values that every connection of a coordinator satisfies.
const SATISFIED_PARAMETERS: [(&str, &[&str]); 5] = [
    ("sslcertmode", &["allow"]),
    ("sslnegotiation", &["postgres"]),
    ("target_session_attrs", &["any", "primary", "read-write"]),
    ("channel_binding", &["disable", "prefer"]),
    ("gssencmode", &["disable", "prefer"]),
];

/// libpq's security parameters, with the environment variables that give their defaults.
const PARAMETER_VARIABLES: [(&str, &str); 13] = [
    ("service", "PGSERVICE"),
    ("requirepeer", "PGREQUIREPEER"),
    ("sslcertmode", "PGSSLCERTMODE"),
    ("sslnegotiation", "PGSSLNEGOTIATION"),
    ("sslmode", "PGSSLMODE"),
    ("sslrootcert", "PGSSLROOTCERT"),
    ("sslcrl", "PGSSLCRL"),
    ("sslcrldir", "PGSSLCRLDIR"),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION"),
    ("requiressl", "PGREQUIRESSL"),
    ("require_auth", "PGREQUIREAUTH"),
    ("channel_binding", "PGCHANNELBINDING"),
    ("gssencmode", "PGGSSENCMODE"),
];

/// Returns a URL for each host of `url`. `read_variable` reads the environment. No error contains a password.
pub(super) fn split_ledger_url(
    url: &str,
    read_variable: impl Fn(&str) -> Option<String>,
) -> Result<Vec<String>, CampaignError> {
    let Some(("postgres" | "postgresql", remainder)) = url.trim().split_once("://") else {
        return Err(CampaignError::InvalidInput("the ledger URL must start with postgres://".into()));
    };
    list_host_urls(remainder, read_variable)
        .map_err(|message| CampaignError::InvalidInput(format!("the ledger URL is invalid: {message}")))
}

/// `remainder` is the URL without its scheme.
fn list_host_urls(remainder: &str, read_variable: impl Fn(&str) -> Option<String>) -> Result<Vec<String>, String> {
    let (authority, suffix) = remainder.split_at(remainder.find(['/', '?']).unwrap_or(remainder.len()));
    let (credentials, hosts) = authority.split_at(authority.rfind('@').map_or(0, |index| index + 1));
    // libpq does not decode `+` as a space, and has no fragments.
    let parse_url = |authority: &str| {
        Url::parse(&format!("postgres://{authority}{}", suffix.replace('+', "%2B").replace('#', "%23")))
            .map_err(|error| error.to_string())
    };
    let mut parameters = collect_parameters(&parse_url("")?, read_variable)?;
    resolve_tls_mode(&mut parameters)?;
    let mut hosts = hosts;
    if parameters.contains_key("host") || hosts.split(',').all(|host| split_port(host).0.is_empty()) {
        // The parameter replaces only the names of the authority.
        let ports = Vec::from_iter(hosts.split(',').map(|host| split_port(host).1));
        if ports.iter().any(|port| !port.is_empty()) {
            parameters.entry("port".into()).or_insert(ports.join(","));
        }
        hosts = "";
    }
    let host_list = parameters.get("host").or(parameters.get("hostaddr").filter(|_| hosts.is_empty()));
    let host_count = host_list.map_or(hosts, String::as_str).split(',').count();
    let create_url = |(index, host): (usize, &str)| {
        let mut parameters = select_list_entries(parameters.clone(), index, host_count)?;
        let mut url = if host.is_empty() {
            // `Url` accepts credentials only before a host.
            let values = credentials.trim_end_matches('@').splitn(2, ':');
            for (name, value) in ["user", "password"].into_iter().zip(values).filter(|(_, value)| !value.is_empty()) {
                parameters.entry(name.into()).or_insert(percent_decode_str(value).decode_utf8_lossy().into());
            }
            parse_url("")?
        } else {
            parse_url(&format!("{credentials}{host}"))?
        };
        url.query_pairs_mut().clear().extend_pairs(parameters);
        Ok(url.into())
    };
    hosts.split(',').cycle().take(host_count).enumerate().map(create_url).collect()
}

/// Returns the name and the port of `host`, either of which can be empty.
fn split_port(host: &str) -> (&str, &str) {
    host.rsplit_once(':').filter(|_| !host.ends_with(']')).unwrap_or((host, ""))
}

/// Reduces each list in `parameters` to its entry for the host with `index`. One port applies to all hosts.
fn select_list_entries(
    mut parameters: BTreeMap<String, String>,
    index: usize,
    host_count: usize,
) -> Result<BTreeMap<String, String>, String> {
    for name in ["host", "hostaddr", "port"] {
        let Some(list) = parameters.remove(name) else { continue };
        let values = Vec::from_iter(list.split(','));
        if values.len() != host_count && (name, values.len()) != ("port", 1) {
            return Err(format!("the parameter {name:?} has {} values for {host_count} hosts", values.len()));
        }
        let value = values[index % values.len()];
        parameters.extend((!value.is_empty()).then(|| (name.into(), value.into())));
    }
    Ok(parameters)
}

fn collect_parameters(
    url: &Url,
    read_variable: impl Fn(&str) -> Option<String>,
) -> Result<BTreeMap<String, String>, String> {
    // Each value has the description of its origin.
    let mut settings = BTreeMap::new();
    for (name, variable) in PARAMETER_VARIABLES {
        let value = read_variable(variable).filter(|value| !value.is_empty());
        settings.extend(value.map(|value| (name.to_owned(), (value, format!("the variable {variable}")))));
    }
    for (name, value) in url.query_pairs().into_owned() {
        // After a `?` that is not percent-encoded, the name would be the end of a password.
        let origin = format!("the parameter {:?}", name.rsplit('@').next().unwrap_or_default());
        settings.insert(name, (value, origin));
    }
    let mut parameters = BTreeMap::new();
    for (name, (value, origin)) in settings {
        if SUPPORTED_PARAMETERS.contains(&name.as_str()) {
            parameters.insert(name, value);
        } else if !SATISFIED_PARAMETERS.iter().any(|entry| entry.0 == name && entry.1.contains(&value.as_str())) {
            return Err(format!("{origin} is not supported; the parameters are {}", SUPPORTED_PARAMETERS.join(", ")));
        }
    }
    let certificate = read_variable(ROOT_CERTIFICATE_VARIABLE).filter(|text| !text.is_empty());
    if let Some(certificate) = certificate.filter(|_| !parameters.contains_key("sslrootcert")) {
        let path = create_certificate_file(&certificate)
            .map_err(|error| format!("cannot store {ROOT_CERTIFICATE_VARIABLE}: {error}"))?;
        parameters.insert("sslrootcert".into(), path);
    }
    Ok(parameters)
}

/// Returns the path of a PEM file that exists until the process exits. A URL of sqlx cannot contain a certificate.
fn create_certificate_file(base64_text: &str) -> io::Result<String> {
    let mut file = File::from(memfd_create("ledger-ca", MemfdFlags::CLOEXEC)?);
    writeln!(file, "-----BEGIN CERTIFICATE-----\n{base64_text}\n-----END CERTIFICATE-----")?;
    Ok(format!("/proc/self/fd/{}", file.into_raw_fd()))
}

/// Sets an `sslmode` with which sqlx checks at least what libpq would.
fn resolve_tls_mode(parameters: &mut BTreeMap<String, String>) -> Result<(), String> {
    let mode = parameters.get("sslmode").map(|mode| mode.to_ascii_lowercase());
    let mode = match (mode.as_deref(), parameters.contains_key("sslrootcert")) {
        (None, false) => "prefer",
        (Some(mode @ ("disable" | "allow" | "prefer" | "require")), false) => mode,
        // sqlx always trusts the system's roots, so without the host name check any public certificate would pass.
        (None | Some("require" | "verify-ca" | "verify-full"), _) => "verify-full",
        (Some(mode @ ("disable" | "allow" | "prefer")), true) => {
            return Err(format!(
                "sslmode={mode} would ignore sslrootcert or {ROOT_CERTIFICATE_VARIABLE}; use sslmode=verify-full"
            ));
        }
        (Some(mode), _) => return Err(format!("sslmode {mode:?} is unknown")),
    };
    parameters.insert("sslmode".into(), mode.into());
    if let Some(path) = parameters.get_mut("sslrootcert").filter(|path| *path == "system") {
        // An empty file adds no root, and overrides `PGSSLROOTCERT`.
        *path = "/dev/null".into();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn translate_query(query: &str, variable: (&str, &str)) -> Result<Vec<String>, CampaignError> {
        let read_variable = |name: &str| (name == variable.0).then(|| variable.1.to_owned());
        split_ledger_url(&format!("postgresql://user:secret@a:1,b/farm?{query}"), read_variable)
    }

    #[test]
    fn each_host_gets_a_mode_at_least_as_strict_as_that_of_libpq() {
        for (query, variable, expected) in [
            ("target_session_attrs=read-write", ("", ""), "sslmode=prefer"),
            ("sslmode=Require", ("PGSSLMODE", "disable"), "sslmode=require"),
            ("application_name=a#1&sslmode=require", ("", ""), "application_name=a%231&sslmode=require"),
            ("sslmode=verify-ca", ("", ""), "sslmode=verify-full"),
            ("sslmode=require", ("PGSSLROOTCERT", "ca.pem"), "sslmode=verify-full&sslrootcert=ca.pem"),
            ("sslrootcert=system", ("", ""), "sslmode=verify-full&sslrootcert=%2Fdev%2Fnull"),
        ] {
            let expected = ["a:1", "b"].map(|host| format!("postgres://user:secret@{host}/farm?{expected}"));
            assert_eq!(translate_query(query, variable).unwrap(), expected);
        }
    }

    #[test]
    fn lists_and_plus_signs_have_the_meaning_of_libpq() {
        for (url, expected) in [
            (
                "u@a,b/d?hostaddr=127.0.0.1,127.0.0.2&port=1",
                &["u@a/d?hostaddr=127.0.0.1&port=1&", "u@b/d?hostaddr=127.0.0.2&port=1&"][..],
            ),
            ("u@a,b/d?port=1,", &["u@a/d?port=1&", "u@b/d?"]),
            ("u@a/d?password=a+b%20c", &["u@a/d?password=a%2Bb+c&"]),
            (":1/d?host=a", &["/d?host=a&port=1&"]),
            ("a:1,b:2/d?host=x,y", &["/d?host=x&port=1&", "/d?host=y&port=2&"]),
            ("[::1],b:2/d?host=x,y", &["/d?host=x&", "/d?host=y&port=2&"]),
            ("a:1,b:2/d?host=x&port=3", &["/d?host=x&port=3&"]),
            ("/d?host=a,b", &["/d?host=a&", "/d?host=b&"]),
        ] {
            let expected = Vec::from_iter(expected.iter().map(|url| format!("postgres://{url}sslmode=prefer")));
            assert_eq!(split_ledger_url(&format!("postgres://{url}"), |_| None).unwrap(), expected);
        }
        let urls = split_ledger_url("postgres://u:p%26@/d?host=/run/postgresql", |_| None).unwrap();
        assert_eq!(urls, ["postgres:///d?host=%2Frun%2Fpostgresql&password=p%26&sslmode=prefer&user=u"]);
    }

    #[test]
    fn unsupported_requirement_is_named_without_a_password() {
        for (query, variable, expected) in [
            ("ssl=true", ("", ""), "\"ssl\" is not supported"),
            ("ssl_mode=verify-full", ("", ""), "\"ssl_mode\" is not supported"),
            ("channel_binding=require", ("", ""), "\"channel_binding\" is not supported"),
            ("sslpassword=secret", ("", ""), "\"sslpassword\" is not supported"),
            ("sslmode=prefer&sslrootcert=system", ("", ""), "would ignore sslrootcert"),
            ("", ("PGCHANNELBINDING", "require"), "PGCHANNELBINDING is not supported"),
            ("", ("PGSERVICE", "farm"), "PGSERVICE is not supported"),
            ("", ("PGREQUIREPEER", "postgres"), "PGREQUIREPEER is not supported"),
            ("hostaddr=127.0.0.1,127.0.0.2,127.0.0.3", ("", ""), "3 values for 2 hosts"),
            ("", ("PGSSLMODE", "verify_full"), "\"verify_full\" is unknown"),
        ] {
            let message = translate_query(query, variable).unwrap_err().to_string();
            assert!(message.contains(expected) && !message.contains("secret"), "{message}");
        }
    }
}
