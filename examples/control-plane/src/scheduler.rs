//! The gRPC service that selects a session's relay, and its client.

use anyhow::Result;
use std::time::Duration;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Identity, Server, ServerTlsConfig};
use tonic::{Request, Response, Status};

include!(concat!(env!("OUT_DIR"), "/control.Scheduler.rs"));

const RELAY_COUNT: u32 = 40;

pub type Client = scheduler_client::SchedulerClient<Channel>;

#[derive(Clone, PartialEq, prost::Message)]
pub struct Session {
    #[prost(string, tag = "1")]
    pub description: String,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Assignment {
    #[prost(string, tag = "1")]
    pub route: String,
}

/// Returns the route of the session with `description`.
pub fn compute_route(description: &str) -> String {
    format!("relay-{}/{description}", description.bytes().map(u32::from).sum::<u32>() % RELAY_COUNT)
}

struct Service;

#[tonic::async_trait]
impl scheduler_server::Scheduler for Service {
    async fn assign_relay(&self, request: Request<Session>) -> Result<Response<Assignment>, Status> {
        Ok(Response::new(Assignment { route: compute_route(&request.get_ref().description) }))
    }
}

/// Serves gRPC on port 50051.
pub async fn run_server(identity: Identity) -> Result<()> {
    let mut server = Server::builder().tls_config(ServerTlsConfig::new().identity(identity))?;
    Ok(server.add_service(scheduler_server::SchedulerServer::new(Service)).serve("0.0.0.0:50051".parse()?).await?)
}

/// Returns a client that connects on first use and reconnects after an error.
pub fn create_client(certificate: Certificate) -> Result<Client> {
    let channel = Channel::from_static("https://scheduler:50051")
        .tls_config(ClientTlsConfig::new().ca_certificate(certificate).timeout(Duration::from_secs(3)))?
        .connect_timeout(Duration::from_secs(3))
        .timeout(Duration::from_secs(3))
        .http2_keep_alive_interval(Duration::from_secs(5))
        .connect_lazy();
    Ok(Client::new(channel))
}
