//! The QUIC workload, on quinn's own `TokioRuntime` and quinn-udp.

mod adapter;
mod backend {
    use std::sync::Arc;

    use quinn::{Endpoint, EndpointConfig, ServerConfig, TokioRuntime};
    pub use tokio::spawn;
    pub use tokio::time::{Instant, interval_at, sleep};

    pub async fn bind_quic_endpoint(port: u16, server_config: Option<ServerConfig>) -> Endpoint {
        let socket = tokio::net::UdpSocket::bind(bench_scenario::get_wildcard_address(port)).await.unwrap();
        let runtime = Arc::new(TokioRuntime);
        Endpoint::new(EndpointConfig::default(), server_config, socket.into_std().unwrap(), runtime).unwrap()
    }
}
#[path = "../../workloads"]
mod workloads {
    pub mod quic;
}

#[relaysim::test]
fn quic(sim: &mut relaysim::Sim) {
    // rustls reads `SystemTime`.
    sim.virtualize_std_clocks();
    adapter::add_scenario(sim, workloads::quic::build_scenario);
}
