//! The client executable.

use anyhow::Context;
use clap::Parser;
use relay_chain::client::{Client, SessionConfig};
use relay_chain::media::SessionId;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::num::NonZeroU8;

/// Receives one session. Prints the sequence number and the hexadecimal payload of each frame.
#[derive(Parser)]
struct Arguments {
    /// The UDP address to bind.
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// A relay of the chain. Repeat it in order from the client to the server.
    #[arg(long = "relay", value_name = "HOST:PORT")]
    relays: Vec<String>,
    /// The server.
    #[arg(long, value_name = "HOST:PORT")]
    server: String,
    /// Selects the content.
    #[arg(long, default_value_t = 0)]
    session_id: u64,
    /// Frames per second.
    #[arg(long, default_value = "50")]
    frame_rate: NonZeroU8,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments { listen, relays, server, session_id, frame_rate } = Arguments::parse();
    tracing_subscriber::fmt().with_writer(io::stderr).init();
    let mut client = Client::bind(listen).await.with_context(|| format!("cannot start a client on {listen}"))?;
    let session_id = SessionId(session_id);
    let mut frames = client.open_session(SessionConfig { session_id, relays, server, frame_rate, reconnect: true });
    while let Some(frame) = frames.recv().await {
        writeln!(io::stdout(), "{} {:x}", frame.sequence, frame.payload)?;
    }
    Ok(())
}
