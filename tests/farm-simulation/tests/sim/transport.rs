//! The model of HTTP: one JSON request and response per TCP connection, with retries and failover.

use relaysim_campaign::protocol::FailureOrigin;
use relaysim_scheduler::{ExchangeRequest, ResultSetId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

pub const COORDINATOR_NAMES: [&str; 2] = ["coordinator-0", "coordinator-1"];
pub const PORT: u16 = 7400;

#[derive(Serialize, Deserialize)]
pub enum Request {
    Exchange(ExchangeRequest),
    ReadSpec(ResultSetId),
    ReadTrial(String, u64),
    SaveBundle(String, Vec<u8>, Option<FailureOrigin>),
    LoadBundle(String),
}

pub async fn write_message(stream: &mut TcpStream, message: &impl Serialize) -> anyhow::Result<()> {
    stream.write_all(&serde_json::to_vec(message)?).await?;
    Ok(stream.shutdown().await?)
}

pub async fn read_message<T: DeserializeOwned>(stream: &mut TcpStream) -> anyhow::Result<T> {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).await?;
    Ok(serde_json::from_slice(&bytes)?)
}

pub struct Client {
    coordinator_index: AtomicUsize,
    lease_duration: Duration,
}

impl Client {
    pub fn new(lease_duration: Duration) -> Self {
        Self { coordinator_index: fastrand::usize(..COORDINATOR_NAMES.len()).into(), lease_duration }
    }

    /// Repeats `request` until it has a response. The times have the ratios of the product's defaults to a lease duration.
    pub async fn send_request<T: DeserializeOwned>(&self, request: &Request) -> T {
        loop {
            let index = self.coordinator_index.load(Relaxed);
            let call = async {
                let mut stream = TcpStream::connect((COORDINATOR_NAMES[index], PORT)).await?;
                write_message(&mut stream, request).await?;
                read_message(&mut stream).await
            };
            if let Ok(Ok(response)) = timeout(self.lease_duration * 4 / 15, call).await {
                return response;
            }
            self.coordinator_index.store((index + 1) % COORDINATOR_NAMES.len(), Relaxed);
            sleep(self.lease_duration.mul_f64(fastrand::f64() / 15.0)).await;
        }
    }
}
