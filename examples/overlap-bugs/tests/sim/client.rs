//! A client that appends records to its log, and reconnects after an error.

use crate::bug::Bug;
use crate::wire::{Request, Response, receive_message, send_message};
use relaysim::reach_marker;
use std::cell::Cell;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;
use tokio::net::{UdpSocket, lookup_host};
use tokio::time::{sleep, timeout};

const APPEND_INTERVAL: Duration = Duration::from_millis(200);
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_ATTEMPT_COUNT: u32 = 3;
const RECONNECT_BACKOFF: Duration = Duration::from_millis(250);

struct Client {
    index: usize,
    socket: UdpSocket,
    server_epoch: Option<u64>,
    acknowledged_length: Rc<Cell<u64>>,
    bug: Bug,
}

/// Appends until an error is fatal. Publishes the greatest acknowledged length of the log in `acknowledged_length`.
pub async fn run_client(
    index: usize,
    server_name: String,
    acknowledged_length: Rc<Cell<u64>>,
    bug: Bug,
) -> io::Result<Infallible> {
    let socket = UdpSocket::bind("0.0.0.0:0").await?;
    let mut client = Client { index, socket, server_epoch: None, acknowledged_length, bug };
    loop {
        match lookup_host((server_name.as_str(), 7000)).await {
            Ok(mut addresses) => {
                let server = addresses.find(SocketAddr::is_ipv4).ok_or(ErrorKind::AddrNotAvailable)?;
                let Err(_) = client.append_records(server).await;
            }
            Err(error) if bug == Bug::FatalLookup => return Err(error),
            Err(_) => {}
        }
        reach_marker("connection lost");
        sleep(RECONNECT_BACKOFF).await;
    }
}

impl Client {
    async fn append_records(&mut self, server: SocketAddr) -> io::Result<Infallible> {
        let epoch = self.call_with_retries(Request::Connect, server).await?;
        if self.server_epoch.is_some_and(|previous_epoch| previous_epoch != epoch) {
            reach_marker("server restarted");
            let length = match self.bug {
                Bug::MissingTimeout => self.call_server(Request::GetLength, server).await?,
                _ => self.call_with_retries(Request::GetLength, server).await?,
            };
            self.record_length(length);
        }
        self.server_epoch = Some(epoch);
        loop {
            let request = Request::Append { index: self.acknowledged_length.get() };
            self.record_length(self.call_with_retries(request, server).await?);
            sleep(APPEND_INTERVAL).await;
        }
    }

    fn record_length(&self, length: u64) {
        self.acknowledged_length.set(self.acknowledged_length.get().max(length));
    }

    async fn call_with_retries(&self, request: Request, server: SocketAddr) -> io::Result<u64> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            if let Ok(result) = timeout(RESPONSE_TIMEOUT, self.call_server(request, server)).await {
                return result;
            }
        }
        Err(ErrorKind::TimedOut.into())
    }

    async fn call_server(&self, sent_request: Request, server: SocketAddr) -> io::Result<u64> {
        send_message(&self.socket, (self.index, sent_request), server).await?;
        loop {
            match receive_message(&self.socket).await?.0 {
                Response::Success { request, value } if request == sent_request => return Ok(value),
                Response::Success { request: Request::Connect, value } if self.bug == Bug::StaleEpoch => {
                    assert!(Some(value) >= self.server_epoch, "the server's epoch decreased to {value}");
                }
                Response::Success { .. } => {}
                Response::Challenge => {
                    send_message(&self.socket, (self.index, Request::ConfirmAddress), server).await?
                }
                Response::NotConnected => return Err(ErrorKind::NotConnected.into()),
            }
        }
    }
}
