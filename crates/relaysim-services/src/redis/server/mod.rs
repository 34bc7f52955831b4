//! The state of a server, and the dispatch of requests.

mod administration;
mod client;
mod publication;
mod storage;
mod transactions;

use std::collections::BTreeMap;

use bytes::Bytes;

use super::arguments::{Arguments, create_arity_error};
use super::commands::{self, Command, DatabaseHandler};
use super::notifications::EventFilter;
use super::reply::{CommandError, CommandResult, Reply, reject};
use crate::platform::read_wall_clock_ns;
use client::Client;
pub(super) use client::ClientId;
use client::Registry;
pub use storage::Persistence;
use storage::Snapshots;
pub(super) use storage::Storage;

type ServerHandler = fn(&mut Server, ClientId, Arguments<'_>) -> CommandResult;

#[derive(Clone, Copy)]
enum Handler {
    Database(DatabaseHandler),
    Server(ServerHandler),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Settings {
    pub password: Option<String>,
    pub persistence: Persistence,
    pub event_filter: EventFilter,
}

pub(super) struct Server {
    settings: Settings,
    databases: Storage,
    snapshots: Option<Snapshots>,
    now_ms: i64,
    clients: BTreeMap<ClientId, Client>,
    last_client_id: ClientId,
    /// By the index of the database and the key.
    watchers: Registry<(usize, Bytes)>,
    /// By the channel, and by the pattern.
    subscribers: [Registry<Bytes>; 2],
}

fn read_wall_clock_ms() -> i64 {
    (read_wall_clock_ns() / 1_000_000) as i64
}

fn find_command(name: &str) -> Option<Command<Handler>> {
    let tables = [administration::COMMANDS, publication::COMMANDS, transactions::COMMANDS];
    match tables.into_iter().flatten().find(|command| command.0 == name) {
        Some(&(name, arity, handler)) => Some((name, arity, Handler::Server(handler))),
        None => commands::find_command(name).map(|(name, arity, handler)| (name, arity, Handler::Database(handler))),
    }
}

/// Separates an error reply from the description of an unsupported request.
fn convert_to_reply(result: CommandResult) -> Result<Reply, String> {
    result.or_else(|error| match error {
        CommandError::Rejected(message) => Ok(Reply::Error(message)),
        CommandError::Unsupported(description) => Err(description),
    })
}

impl Server {
    pub fn new(settings: Settings, saved_data: Storage) -> Self {
        let now_ms = read_wall_clock_ms();
        let (databases, snapshots) = saved_data.load(settings.persistence, now_ms);
        Self {
            settings,
            databases,
            snapshots,
            now_ms,
            clients: BTreeMap::new(),
            last_client_id: 0,
            watchers: Registry::default(),
            subscribers: Default::default(),
        }
    }

    pub fn add_client(&mut self) -> ClientId {
        self.last_client_id += 1;
        self.clients.insert(self.last_client_id, Client::default());
        self.last_client_id
    }

    pub fn remove_client(&mut self, id: ClientId) {
        self.unregister_client(id);
        self.clients.remove(&id);
    }

    fn unregister_client(&mut self, id: ClientId) {
        self.watchers.remove_client(id);
        self.subscribers.iter_mut().for_each(|registry| registry.remove_client(id));
    }

    pub fn get_client(&mut self, id: ClientId) -> &mut Client {
        self.clients.get_mut(&id).expect("a connection removes its client last")
    }

    pub fn run_maintenance(&mut self) {
        self.update_time();
        if self.snapshots.as_ref().is_some_and(|snapshots| snapshots.is_due(self.now_ms)) {
            self.save_snapshot();
        }
    }

    pub fn save_snapshot(&mut self) {
        self.publish_key_events();
        if let Some(snapshots) = &mut self.snapshots {
            snapshots.save(&self.databases, self.now_ms);
        }
    }

    /// Appends the reply to the client's output. The error describes a request that is not simulated.
    pub fn handle_request(&mut self, id: ClientId, mut request: Vec<Bytes>) -> Result<(), String> {
        if request.is_empty() {
            return Ok(());
        }
        let name = String::from_utf8_lossy(&request.remove(0)).to_ascii_lowercase();
        let command = find_command(&name).ok_or_else(|| format!("the command {}", name.to_uppercase()))?;
        self.update_time();
        let result = match self.check_request(id, command, request.len()) {
            Ok(()) => self.queue_or_execute(id, command, request),
            Err(error) => Err(self.reject_request(id, command, error)),
        };
        let reply = convert_to_reply(result)?;
        self.get_client(id).send_reply(reply);
        Ok(())
    }

    fn check_request(&mut self, id: ClientId, (name, arity, _): Command<Handler>, count: usize) -> CommandResult<()> {
        let minimum_count = usize::from(arity.unsigned_abs()) - 1;
        if count < minimum_count || arity > 0 && count > minimum_count {
            return Err(create_arity_error(name));
        }
        let is_authorized = self.settings.password.is_none() || self.get_client(id).is_authenticated;
        if !is_authorized && !["auth", "hello", "quit", "reset"].contains(&name) {
            return Err(CommandError::Rejected("NOAUTH Authentication required.".into()));
        }
        if self.is_resp2_subscriber(id) && !name.ends_with("subscribe") && !["ping", "quit", "reset"].contains(&name) {
            return reject(format!(
                "Can't execute '{name}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in \
                 this context"
            ));
        }
        Ok(())
    }

    fn execute_command(&mut self, id: ClientId, command: Command<Handler>, remaining: &[Bytes]) -> CommandResult {
        let arguments = Arguments { command: command.0, remaining };
        let result = match command.2 {
            Handler::Server(handler) => handler(self, id, arguments),
            Handler::Database(handler) => {
                let index = self.get_client(id).database_index;
                handler(&mut self.databases.borrow_mut()[index], arguments)
            }
        };
        self.publish_key_events();
        result
    }

    fn update_time(&mut self) {
        self.now_ms = read_wall_clock_ms();
        self.databases.borrow_mut().iter_mut().for_each(|database| database.set_time(self.now_ms));
        self.publish_key_events();
    }

    fn publish_key_events(&mut self) {
        for (index, event) in self.databases.take_events() {
            self.snapshots.iter_mut().for_each(Snapshots::count_change);
            for id in self.watchers.list_clients(&(index, event.key.clone())) {
                self.get_client(id).has_changed_key = true;
            }
            for [channel, message] in self.settings.event_filter.list_messages(index, &event) {
                self.publish_message(&channel, &message);
            }
        }
    }
}
