use super::resolve_host;
use crate::scenario::{MESSAGE, check_service};
use anyhow::Result;
use openssl::ssl::{SslAcceptor, SslConnector, SslFiletype, SslMethod};
use quinn::rustls::RootCertStore;
use quinn::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use relaysim::Sim;
use std::io::{self, Write};
use std::net::{TcpListener, TcpStream};

/// The system's roots, so that default clients trust the server.
pub const CERTIFICATE_PATH: &str = "/etc/ssl/certs/ca-certificates.crt";
pub const KEY_PATH: &str = "key.pem";

pub fn write_certificate(sim: &mut Sim) {
    let identity = rcgen::generate_simple_self_signed(["server".to_owned()]).unwrap();
    sim.write_file("*", CERTIFICATE_PATH, identity.cert.pem());
    sim.write_file("server", KEY_PATH, identity.signing_key.serialize_pem());
}

#[relaysim::test]
fn openssl(sim: &mut Sim) {
    fn serve() -> Result<()> {
        let mut builder = SslAcceptor::mozilla_intermediate_v5(SslMethod::tls())?;
        builder.set_private_key_file(KEY_PATH, SslFiletype::PEM)?;
        builder.set_certificate_chain_file(CERTIFICATE_PATH)?;
        let acceptor = builder.build();
        for stream in TcpListener::bind("0.0.0.0:8000")?.incoming() {
            let acceptor = acceptor.clone();
            std::thread::spawn(move || {
                let mut stream = acceptor.accept(stream?)?;
                stream.write_all(MESSAGE.as_bytes())?;
                anyhow::Ok(stream.shutdown()?)
            });
        }
        Ok(())
    }

    fn fetch() -> Result<String> {
        let mut builder = SslConnector::builder(SslMethod::tls())?;
        builder.set_ca_file(CERTIFICATE_PATH)?;
        Ok(io::read_to_string(builder.build().connect("server", TcpStream::connect("server:8000")?)?)?)
    }
    check_service(sim, serve, fetch);
    write_certificate(sim);
}

#[tokio::main]
pub async fn accept_quic_connections<F>(handle_connection: fn(quinn::Connection) -> F) -> Result<()>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let chain = vec![CertificateDer::from_pem_file(CERTIFICATE_PATH)?];
    let config = quinn::ServerConfig::with_single_cert(chain, PrivateKeyDer::from_pem_file(KEY_PATH)?)?;
    let endpoint = quinn::Endpoint::server(config, "0.0.0.0:8000".parse()?)?;
    while let Some(incoming) = endpoint.accept().await {
        tokio::spawn(async move { handle_connection(incoming.await?).await });
    }
    Ok(())
}

pub async fn connect_with_quic() -> Result<quinn::Connection> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(CERTIFICATE_PATH)?)?;
    let mut endpoint = quinn::Endpoint::client("0.0.0.0:0".parse()?)?;
    endpoint.set_default_client_config(quinn::ClientConfig::with_root_certificates(roots.into())?);
    Ok(endpoint.connect(resolve_host("server")?, "server")?.await?)
}

#[relaysim::test]
fn quinn(sim: &mut Sim) {
    async fn send_message(connection: quinn::Connection) -> Result<()> {
        connection.open_uni().await?.write_all(MESSAGE.as_bytes()).await?;
        Err(connection.closed().await.into())
    }

    #[tokio::main]
    async fn fetch() -> Result<String> {
        Ok(String::from_utf8(connect_with_quic().await?.accept_uni().await?.read_to_end(100).await?)?)
    }
    check_service(sim, || accept_quic_connections(send_message), fetch);
    write_certificate(sim);
}
