//! An edge publishes the stream while it holds the stream's lease in Redis.

use std::cell::Cell;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use redis::aio::MultiplexedConnection;
use redis::{Client, RedisResult, cmd};
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep};

pub const LEASE_DURATION: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const FRAME_INTERVAL: Duration = Duration::from_millis(100);
const LEASE_KEY: &str = "stream:1:publisher";

pub struct Edge {
    pub name: String,
    pub redis_url: &'static str,
    pub viewer_address: &'static str,
    /// The planted bug: a renewal does not check who holds the lease.
    pub renews_any_lease: bool,
}

impl Edge {
    pub async fn run(self) -> io::Result<()> {
        let lease_end = Cell::new(None);
        tokio::select! {
            result = self.publish_frames(&lease_end) => result,
            never = self.maintain_lease(&lease_end) => match never {},
        }
    }

    async fn publish_frames(&self, lease_end: &Cell<Option<Instant>>) -> io::Result<()> {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        loop {
            if lease_end.get().is_some_and(|end| Instant::now() < end) {
                // A frame can be lost anyway.
                let _ = socket.send_to(self.name.as_bytes(), self.viewer_address).await;
            }
            sleep(FRAME_INTERVAL).await;
        }
    }

    async fn maintain_lease(&self, lease_end: &Cell<Option<Instant>>) -> Infallible {
        let client = Client::open(self.redis_url).expect("redis_url is valid");
        loop {
            if let Ok(mut connection) = client.get_multiplexed_async_connection().await {
                while let Ok(end) = self.request_lease(&mut connection, lease_end.get().is_some()).await {
                    lease_end.set(end);
                    sleep(RENEWAL_INTERVAL).await;
                }
            }
            sleep(RENEWAL_INTERVAL).await;
        }
    }

    /// Returns the end of the lease, or `None` if this edge does not hold it.
    async fn request_lease(
        &self,
        connection: &mut MultiplexedConnection,
        is_renewal: bool,
    ) -> RedisResult<Option<Instant>> {
        let (start, duration_ms) = (Instant::now(), LEASE_DURATION.as_millis() as u64);
        let mut command = cmd("SET");
        command.arg(LEASE_KEY).arg(&self.name).arg("PX").arg(duration_ms);
        match is_renewal {
            false => command.arg("NX"),
            true if self.renews_any_lease => command.arg("XX"),
            true => command.arg("IFEQ").arg(&self.name),
        };
        Ok(command.query_async::<bool>(connection).await?.then_some(start + LEASE_DURATION))
    }
}
