//! A server that keeps one durable log per client. Only the length of a log is modelled.

use crate::bug::Bug;
use crate::wire::{Request, Response, receive_message, send_message};
use relaysim::reach_marker;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::{Duration, SystemTime};
use tokio::net::UdpSocket;
use tokio::time::sleep;

const RECOVERY_DURATION: Duration = Duration::from_millis(100);

/// The state that survives a restart.
#[derive(Default)]
pub struct Disk {
    epoch: Cell<u64>,
    pub log_lengths: RefCell<BTreeMap<usize, u64>>,
    /// The logs whose last record a crash destroys.
    unsynced_logs: RefCell<BTreeSet<usize>>,
}

struct Connection {
    address: SocketAddr,
    challenged_address: Option<SocketAddr>,
}

struct Server {
    disk: Rc<Disk>,
    connections: BTreeMap<usize, Connection>,
    bug: Bug,
}

pub async fn run_server(disk: Rc<Disk>, bug: Bug) -> io::Result<()> {
    for client_index in disk.unsynced_logs.take() {
        disk.log_lengths.borrow_mut().entry(client_index).and_modify(|log_length| *log_length -= 1);
    }
    if disk.epoch.replace(disk.epoch.get() + 1) > 0 {
        recover_logs(&disk, bug).await?;
    }
    let socket = UdpSocket::bind("0.0.0.0:7000").await?;
    let mut server = Server { disk, connections: BTreeMap::new(), bug };
    loop {
        let ((client_index, request), source) = receive_message(&socket).await?;
        if let Some(response) = server.handle_request(client_index, request, source) {
            send_message(&socket, response, source).await?;
        }
    }
}

async fn recover_logs(disk: &Disk, bug: Bug) -> io::Result<()> {
    reach_marker("recovery started");
    let start_time = SystemTime::now();
    let log_lengths =
        if bug == Bug::InPlaceRecovery { disk.log_lengths.take() } else { disk.log_lengths.borrow().clone() };
    sleep(RECOVERY_DURATION).await;
    disk.log_lengths.replace(log_lengths);
    if bug == Bug::WallClockRecovery {
        start_time.elapsed().map_err(io::Error::other)?;
    }
    Ok(())
}

impl Server {
    fn handle_request(&mut self, client_index: usize, request: Request, source: SocketAddr) -> Option<Response> {
        if request == Request::Connect {
            self.connections.entry(client_index).or_insert(Connection { address: source, challenged_address: None });
        }
        if request == Request::ConfirmAddress && self.bug == Bug::OrphanConfirmation {
            assert!(self.connections.contains_key(&client_index), "client {client_index} was never challenged");
        }
        let Some(connection) = self.connections.get_mut(&client_index) else { return Some(Response::NotConnected) };
        if request == Request::ConfirmAddress {
            connection.address = source;
            return None;
        }
        if source != connection.address {
            if self.bug == Bug::NestedMigration {
                let is_expected = |address| address == source || address == connection.address;
                assert!(connection.challenged_address.is_none_or(is_expected), "a migration is already in progress");
            }
            let is_new_address = connection.challenged_address.replace(source) != Some(source);
            if is_new_address {
                reach_marker("address changed");
            }
            return (is_new_address || self.bug != Bug::SingleChallenge).then_some(Response::Challenge);
        }
        let mut log_lengths = self.disk.log_lengths.borrow_mut();
        let log_length = log_lengths.entry(client_index).or_default();
        if let (Bug::UnsyncedRewrite, Request::Append { index }) = (self.bug, request) {
            let mut unsynced_logs = self.disk.unsynced_logs.borrow_mut();
            if index == *log_length {
                unsynced_logs.remove(&client_index);
            } else if index + 1 == *log_length {
                unsynced_logs.insert(client_index);
            }
        }
        *log_length += u64::from(request == Request::Append { index: *log_length });
        let value = if request == Request::Connect { self.disk.epoch.get() } else { *log_length };
        Some(Response::Success { request, value })
    }
}
