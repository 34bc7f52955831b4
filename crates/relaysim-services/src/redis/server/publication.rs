//! Pub/sub.

use bytes::Bytes;

use super::{ClientId, Server, ServerHandler};
use crate::redis::arguments::{Arguments, create_arity_error};
use crate::redis::commands::Command;
use crate::redis::glob::matches_pattern;
use crate::redis::reply::{CommandResult, Reply};

pub(super) const COMMANDS: &[Command<ServerHandler>] = &[
    ("ping", -1, Server::answer_ping),
    ("psubscribe", -2, Server::change_subscriptions),
    ("publish", 3, |server, _, Arguments { remaining, .. }| {
        Ok(server.publish_message(&remaining[0], &remaining[1]).into())
    }),
    ("pubsub", -2, Server::inspect_subscriptions),
    ("punsubscribe", -1, Server::change_subscriptions),
    ("subscribe", -2, Server::change_subscriptions),
    ("unsubscribe", -1, Server::change_subscriptions),
];

impl Server {
    /// Such a client can only change its subscriptions.
    pub(super) fn is_resp2_subscriber(&mut self, id: ClientId) -> bool {
        let client = self.get_client(id);
        client.is_subscriber && !client.is_resp3
    }

    /// Returns the number of matching subscriptions.
    pub(super) fn publish_message(&mut self, channel: &Bytes, message: &Bytes) -> usize {
        let [channels, patterns] = &self.subscribers;
        let mut receivers = Vec::from_iter(channels.list_clients(channel).into_iter().map(|id| (id, None)));
        for pattern in patterns.iterate_all_subjects().filter(|pattern| matches_pattern(pattern, channel)) {
            receivers.extend(patterns.list_clients(pattern).into_iter().map(|id| (id, Some(pattern.clone()))));
        }
        for (id, pattern) in &receivers {
            let kind = Reply::from(if pattern.is_some() { "pmessage" } else { "message" });
            let fields = pattern.iter().chain([channel, message]).map(Reply::from);
            self.get_client(*id).send_reply(Reply::Push([kind].into_iter().chain(fields).collect()));
        }
        receivers.len()
    }

    fn change_subscriptions(&mut self, id: ClientId, Arguments { command, remaining }: Arguments) -> CommandResult {
        let kind_index = usize::from(command.starts_with('p'));
        let subjects =
            if remaining.is_empty() { self.subscribers[kind_index].list_subjects(id) } else { remaining.into() };
        let mut change_subscription = |subject: Option<&Bytes>| {
            match subject {
                Some(subject) if command.ends_with("unsubscribe") => self.subscribers[kind_index].remove(id, subject),
                Some(subject) => self.subscribers[kind_index].insert(id, subject),
                None => {}
            }
            let count: usize = self.subscribers.iter().map(|registry| registry.count_subjects(id)).sum();
            self.get_client(id).is_subscriber = count > 0;
            Reply::Push(vec![command.into(), subject.into(), count.into()])
        };
        if subjects.is_empty() {
            return Ok(change_subscription(None));
        }
        Ok(Reply::Sequence(subjects.iter().map(Some).map(change_subscription).collect()))
    }

    fn inspect_subscriptions(&mut self, _: ClientId, mut arguments: Arguments) -> CommandResult {
        let [channels, patterns] = &self.subscribers;
        match (arguments.take_keyword().unwrap_or_default().as_str(), arguments.remaining) {
            ("channels", filter @ ([] | [_])) => {
                let is_match = |channel: &&Bytes| filter.iter().all(|pattern| matches_pattern(pattern, channel));
                Ok(channels.iterate_all_subjects().filter(is_match).collect())
            }
            ("numsub", names) => Ok(names
                .iter()
                .flat_map(|name| [Reply::from(name), channels.list_clients(name).len().into()])
                .collect()),
            ("numpat", []) => Ok(patterns.iterate_all_subjects().count().into()),
            (subcommand, _) => arguments.refuse_option(subcommand),
        }
    }

    fn answer_ping(&mut self, id: ClientId, arguments: Arguments) -> CommandResult {
        Ok(match arguments.remaining {
            [_, _, ..] => return Err(create_arity_error(arguments.command)),
            message if self.is_resp2_subscriber(id) => {
                Reply::from_iter(["pong".into(), message.first().cloned().unwrap_or_default()])
            }
            [message] => message.into(),
            [] => Reply::Status("PONG"),
        })
    }
}
