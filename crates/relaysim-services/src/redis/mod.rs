//! A standalone Redis server. Only this module and `connection` perform I/O.

mod arguments;
mod commands;
mod connection;
mod database;
mod glob;
mod notifications;
mod reply;
mod server;

use std::cell::RefCell;
use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::{JoinSet, LocalSet};

pub use server::Persistence;
use server::{Server, Settings, Storage};

const DEFAULT_PORT: u16 = 6379;
/// Redis deletes expired keys and checks its save points at this interval, with its default `hz`.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);

/// The settings of a simulated Redis server.
///
/// ```
/// use relaysim_services::{Persistence, Redis};
///
/// let host = Redis::new().password("secret").persistence(Persistence::Snapshots).into_host();
/// ```
#[derive(Clone, Debug)]
pub struct Redis {
    address: SocketAddr,
    settings: Settings,
}

impl Default for Redis {
    fn default() -> Self {
        Self { address: (Ipv6Addr::UNSPECIFIED, DEFAULT_PORT).into(), settings: Settings::default() }
    }
}

impl Redis {
    /// Returns a server on port 6379 of every address, without a password and without persistence.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets the address of the listener.
    pub fn address(self, address: impl Into<SocketAddr>) -> Self {
        Self { address: address.into(), ..self }
    }

    /// Sets `requirepass`.
    pub fn password(mut self, password: impl Into<String>) -> Self {
        self.settings.password = Some(password.into());
        self
    }

    /// Selects what a restart keeps.
    pub fn persistence(mut self, persistence: Persistence) -> Self {
        self.settings.persistence = persistence;
        self
    }

    /// Sets `notify-keyspace-events`, such as `Ex`. Panics if `flags` has a character that Redis rejects.
    #[track_caller]
    pub fn notify_keyspace_events(mut self, flags: &str) -> Self {
        match notifications::EventFilter::parse(flags.as_bytes()) {
            Ok(filter) => self.settings.event_filter = filter,
            Err(error) => panic!("invalid notify_keyspace_events {flags:?}: {error:?}"),
        }
        self
    }

    /// Returns the argument for `Sim::add_host`. It owns the saved data, which each incarnation loads.
    pub fn into_host(self) -> impl Fn() -> Pin<Box<dyn Future<Output = io::Result<()>>>> {
        let storage = Storage::default();
        move || {
            let (address, server) = (self.address, Server::new(self.settings.clone(), storage.clone()));
            Box::pin(async move { LocalSet::new().run_until(serve_clients(address, server)).await })
        }
    }
}

async fn serve_clients(address: SocketAddr, server: Server) -> io::Result<()> {
    let listener = TcpListener::bind(address).await?;
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let (server, mut connections) = (Rc::new(RefCell::new(server)), JoinSet::new());
    let mut maintenance_timer = tokio::time::interval(MAINTENANCE_INTERVAL);
    maintenance_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            // As in Redis, a failed `accept` does not end the server.
            result = listener.accept() => if let Ok((stream, _)) = result {
                connections.spawn_local(connection::serve_connection(stream, server.clone()));
            },
            Some(result) = connections.join_next() => result??,
            _ = maintenance_timer.tick() => server.borrow_mut().run_maintenance(),
            _ = terminate.recv() => break,
            _ = interrupt.recv() => break,
        }
    }
    server.borrow_mut().save_snapshot();
    Ok(())
}
