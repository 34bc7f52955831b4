//! Commands for a connection's set-up, and for the server as a whole.

use bytes::Bytes;

use super::client::Client;
use super::storage::DATABASE_COUNT;
use super::{ClientId, Server, ServerHandler};
use crate::platform::read_wall_clock_ns;
use crate::redis::arguments::{Arguments, SYNTAX_ERROR, parse_integer};
use crate::redis::commands::{Command, flush_database};
use crate::redis::notifications::EventFilter;
use crate::redis::reply::{CommandError, CommandResult, OK, Reply, reject};

/// The release with which the tests compare this server.
const VERSION: &str = "8.8.0";
const EVENT_SETTING: &str = "notify-keyspace-events";

pub(super) const COMMANDS: &[Command<ServerHandler>] = &[
    ("auth", -2, Server::authenticate_client),
    ("bgsave", -1, Server::save_on_request),
    ("client", -2, Server::configure_client),
    ("config", -2, Server::configure_server),
    ("echo", 2, |_, _, mut arguments| Ok(arguments.take_bytes()?.into())),
    ("flushall", -1, Server::flush_databases),
    ("hello", -1, Server::negotiate_protocol),
    ("info", -1, Server::describe_server),
    ("quit", -1, Server::close_connection),
    ("reset", 1, Server::reset_client),
    ("save", 1, Server::save_on_request),
    ("select", 2, Server::select_database),
    ("time", 1, |_, _, _| Ok(read_time())),
];

fn read_time() -> Reply {
    let time_us = read_wall_clock_ns() / 1000;
    [time_us / 1_000_000, time_us % 1_000_000].into_iter().map(|part| Bytes::from(part.to_string())).collect()
}

impl Server {
    fn check_credentials(&mut self, id: ClientId, user: &[u8], password: &[u8]) -> CommandResult {
        if user != b"default" || self.settings.password.as_ref().is_some_and(|expected| expected.as_bytes() != password)
        {
            return Err(CommandError::Rejected("WRONGPASS invalid username-password pair or user is disabled.".into()));
        }
        self.get_client(id).is_authenticated = true;
        Ok(OK)
    }

    fn authenticate_client(&mut self, id: ClientId, arguments: Arguments) -> CommandResult {
        match arguments.remaining {
            [_] if self.settings.password.is_none() => reject(
                "AUTH <password> called without any password configured for the default user. Are you sure your \
                 configuration is correct?",
            ),
            [password] => self.check_credentials(id, b"default", password),
            [user, password] => self.check_credentials(id, user, password),
            _ => reject(SYNTAX_ERROR),
        }
    }

    fn negotiate_protocol(&mut self, id: ClientId, mut arguments: Arguments) -> CommandResult {
        let is_resp3 = match arguments.remaining.split_off_first().map(|version| parse_integer(version)) {
            None => self.get_client(id).is_resp3,
            Some(None) => return reject("Protocol version is not an integer or out of range"),
            Some(Some(version @ (2 | 3))) => version == 3,
            Some(_) => return Err(CommandError::Rejected("NOPROTO unsupported protocol version".into())),
        };
        let mut name = None;
        while let Some(option) = arguments.take_keyword() {
            match option.as_str() {
                "auth" => _ = self.check_credentials(id, arguments.take_bytes()?, arguments.take_bytes()?)?,
                "setname" => name = Some(arguments.take_bytes()?),
                _ => return arguments.refuse_option(&option),
            }
        }
        if self.settings.password.is_some() && !self.get_client(id).is_authenticated {
            return Err(CommandError::Rejected(
                "NOAUTH HELLO must be called with the client already authenticated".into(),
            ));
        }
        name.map(|name| self.set_client_name(id, name)).transpose()?;
        self.get_client(id).is_resp3 = is_resp3;
        let fields = [
            ("server", "redis".into()),
            ("version", VERSION.into()),
            ("proto", Reply::Integer(if is_resp3 { 3 } else { 2 })),
            ("id", id.into()),
            ("mode", "standalone".into()),
            ("role", "master".into()),
            ("modules", Reply::Array(Vec::new())),
        ];
        Ok(Reply::Map(fields.map(|(name, value)| [name.into(), value]).into()))
    }

    fn set_client_name(&mut self, id: ClientId, name: &Bytes) -> CommandResult {
        if !name.iter().all(u8::is_ascii_graphic) {
            return reject("Client names cannot contain spaces, newlines or special characters.");
        }
        self.get_client(id).name = Some(name.clone()).filter(|name| !name.is_empty());
        Ok(OK)
    }

    fn configure_client(&mut self, id: ClientId, mut arguments: Arguments) -> CommandResult {
        match (arguments.take_keyword().unwrap_or_default().as_str(), arguments.remaining) {
            ("id", []) => Ok(id.into()),
            ("getname", []) => Ok(self.get_client(id).name.as_ref().into()),
            ("setname", [name]) => self.set_client_name(id, name),
            // No simulated command reads the library's name and version.
            ("setinfo", [_, _]) => Ok(OK),
            (subcommand, _) => arguments.refuse_option(subcommand),
        }
    }

    fn configure_server(&mut self, _: ClientId, mut arguments: Arguments) -> CommandResult {
        let [action, setting] = [(); 2].map(|()| arguments.take_keyword().unwrap_or_default());
        match (action.as_str(), setting.as_str(), arguments.remaining) {
            ("get", EVENT_SETTING, []) => Ok(Reply::Map(vec![[
                EVENT_SETTING.into(),
                Reply::Bulk(self.settings.event_filter.format_flags().into()),
            ]])),
            ("set", EVENT_SETTING, [flags]) => {
                self.settings.event_filter = EventFilter::parse(flags)?;
                Ok(OK)
            }
            _ => arguments.refuse_option(&format!("{action} {setting}")),
        }
    }

    /// Returns the fields that clients read when they connect.
    fn describe_server(&mut self, _: ClientId, mut arguments: Arguments) -> CommandResult {
        let sections = [
            ("Server", format!("redis_version:{VERSION}\r\nredis_mode:standalone")),
            ("Persistence", "loading:0".into()),
            ("Replication", "role:master\r\nconnected_slaves:0".into()),
            ("Cluster", "cluster_enabled:0".into()),
        ];
        let mut names = Vec::from_iter(std::iter::from_fn(|| arguments.take_keyword()));
        if names.iter().any(|name| ["all", "default", "everything"].contains(&name.as_str())) {
            names.clear();
        }
        if let Some(name) =
            names.iter().find(|name| !sections.iter().any(|section| section.0.eq_ignore_ascii_case(name)))
        {
            return arguments.refuse_option(name);
        }
        let selection = sections.iter().filter(|(title, _)| names.is_empty() || names.contains(&title.to_lowercase()));
        Ok(Reply::Text(Vec::from_iter(selection.map(|(title, text)| format!("# {title}\r\n{text}\r\n"))).join("\r\n")))
    }

    fn select_database(&mut self, id: ClientId, mut arguments: Arguments) -> CommandResult {
        let index = i32::try_from(arguments.take_integer()?)
            .or(Err("value is out of range, value must between -2147483648 and 2147483647"))?;
        let index = usize::try_from(index).ok().filter(|&index| index < DATABASE_COUNT);
        self.get_client(id).database_index = index.ok_or("DB index is out of range")?;
        Ok(OK)
    }

    fn flush_databases(&mut self, _: ClientId, arguments: Arguments) -> CommandResult {
        for database in self.databases.borrow_mut().iter_mut() {
            flush_database(database, Arguments { ..arguments })?;
        }
        self.save_snapshot();
        Ok(OK)
    }

    fn save_on_request(&mut self, _: ClientId, mut arguments: Arguments) -> CommandResult {
        arguments.take_flag("schedule");
        arguments.expect_end()?;
        self.save_snapshot();
        Ok(if arguments.command == "save" { OK } else { Reply::Status("Background saving started") })
    }

    fn close_connection(&mut self, id: ClientId, _: Arguments) -> CommandResult {
        self.unregister_client(id);
        self.get_client(id).is_closing = true;
        Ok(OK)
    }

    fn reset_client(&mut self, id: ClientId, _: Arguments) -> CommandResult {
        self.unregister_client(id);
        let client = self.get_client(id);
        *client =
            Client { output: client.output.split(), output_event: client.output_event.clone(), ..Client::default() };
        Ok(Reply::Status("RESET"))
    }
}
