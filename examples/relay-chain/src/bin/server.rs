//! The server executable.

use anyhow::Context;
use clap::Parser;
use relay_chain::server::Server;
use std::net::SocketAddr;

/// Streams synthetic media. Prints the bound address.
#[derive(Parser)]
struct Arguments {
    /// The UDP address to bind.
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// The payload size in bytes.
    #[arg(long, default_value_t = 200)]
    frame_size: usize,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments { listen, frame_size } = Arguments::parse();
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    let server =
        Server::bind(listen, frame_size).await.with_context(|| format!("cannot start a server on {listen}"))?;
    println!("{}", server.local_addr());
    Ok(server.run().await?)
}
