//! The relay executable.

use anyhow::Context;
use clap::Parser;
use relay_chain::relay::{ConnectionIdPolicy, Relay};
use std::net::SocketAddr;

/// Forwards media sessions. Prints the bound address.
#[derive(Parser)]
struct Arguments {
    /// The UDP address to bind.
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments { listen } = Arguments::parse();
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    let relay = Relay::bind(listen, ConnectionIdPolicy::default())
        .await
        .with_context(|| format!("cannot start a relay on {listen}"))?;
    println!("{}", relay.local_addr());
    Ok(relay.run().await?)
}
