//! `MULTI`, `EXEC` and `WATCH`.

use bytes::Bytes;

use super::{ClientId, Handler, Server, ServerHandler, convert_to_reply};
use crate::redis::arguments::Arguments;
use crate::redis::commands::Command;
use crate::redis::reply::{CommandError, CommandResult, OK, Reply, reject};

pub(super) const COMMANDS: &[Command<ServerHandler>] = &[
    ("discard", 1, |server, id, _| server.end_transaction(id).and(Some(OK)).ok_or("DISCARD without MULTI".into())),
    ("exec", 1, Server::execute_transaction),
    ("multi", 1, Server::start_transaction),
    ("unwatch", 1, Server::unwatch_keys),
    ("watch", -2, Server::watch_keys),
];

const UNQUEUED_COMMANDS: [&str; 6] = ["discard", "exec", "multi", "quit", "reset", "watch"];

#[derive(Default)]
pub(super) struct Transaction {
    requests: Vec<(Command<Handler>, Vec<Bytes>)>,
    has_rejected_request: bool,
}

impl Server {
    pub(super) fn queue_or_execute(
        &mut self,
        id: ClientId,
        command: Command<Handler>,
        arguments: Vec<Bytes>,
    ) -> CommandResult {
        match &mut self.get_client(id).transaction {
            Some(transaction) if !UNQUEUED_COMMANDS.contains(&command.0) => {
                transaction.requests.push((command, arguments));
                Ok(Reply::Status("QUEUED"))
            }
            _ => self.execute_command(id, command, &arguments),
        }
    }

    /// Returns the reply to a request that is neither executed nor queued. The client's transaction then fails.
    pub(super) fn reject_request(
        &mut self,
        id: ClientId,
        command: Command<Handler>,
        error: CommandError,
    ) -> CommandError {
        if let Some(transaction) = &mut self.get_client(id).transaction {
            transaction.has_rejected_request = true;
        }
        match error {
            CommandError::Rejected(message) if command.0 == "exec" => {
                self.get_client(id).transaction = None;
                self.clear_watches(id);
                let reason = message.strip_prefix("ERR ").unwrap_or(&message);
                CommandError::Rejected(format!("EXECABORT Transaction discarded because of: {reason}"))
            }
            error => error,
        }
    }

    fn start_transaction(&mut self, id: ClientId, _: Arguments) -> CommandResult {
        match &mut self.get_client(id).transaction {
            Some(_) => return reject("MULTI calls can not be nested"),
            transaction => *transaction = Some(Transaction::default()),
        }
        Ok(OK)
    }

    /// Also returns whether a watched key has changed.
    fn end_transaction(&mut self, id: ClientId) -> Option<(Transaction, bool)> {
        Some((self.get_client(id).transaction.take()?, self.clear_watches(id)))
    }

    /// Returns whether a watched key has changed.
    fn clear_watches(&mut self, id: ClientId) -> bool {
        self.watchers.remove_client(id);
        std::mem::take(&mut self.get_client(id).has_changed_key)
    }

    fn execute_transaction(&mut self, id: ClientId, _: Arguments) -> CommandResult {
        let (transaction, has_changed_key) = self.end_transaction(id).ok_or("EXEC without MULTI")?;
        if transaction.has_rejected_request {
            return Err(CommandError::Rejected("EXECABORT Transaction discarded because of previous errors.".into()));
        } else if has_changed_key {
            return Ok(Reply::NullArray);
        }
        let results =
            transaction.requests.iter().map(|(command, arguments)| self.execute_command(id, *command, arguments));
        results.map(convert_to_reply).collect::<Result<_, _>>().map_err(CommandError::Unsupported)
    }

    fn watch_keys(&mut self, id: ClientId, keys: Arguments) -> CommandResult {
        let client = self.get_client(id);
        if client.transaction.is_some() {
            return reject("WATCH inside MULTI is not allowed");
        }
        let database_index = client.database_index;
        keys.remaining.iter().for_each(|key| self.watchers.insert(id, &(database_index, key.clone())));
        Ok(OK)
    }

    fn unwatch_keys(&mut self, id: ClientId, _: Arguments) -> CommandResult {
        self.clear_watches(id);
        Ok(OK)
    }
}
