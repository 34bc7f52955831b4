//! Assigns a policy to each variable when the set-up function has returned.

use super::{StaticVariable, Statics, TrackedVariable, WatchedVariable};
use crate::Sim;
use crate::outcome::reject_usage;
use crate::world::with_world;
use std::collections::BTreeSet;
use std::panic::Location;
use wildmatch::WildMatch;
use xxhash_rust::xxh3::xxh3_64;

/// Variables that a `main` function sets once. Setting a shared one again would fail.
const PROCESS_SINGLETONS: [&str; 6] = [
    "log::LOGGER",
    "log::MAX_LOG_LEVEL_FILTER",
    "log::STATE",
    "rustls::*::PROCESS_DEFAULT_PROVIDER",
    "tracing_core::dispatcher::GLOBAL_DISPATCH",
    "tracing_core::dispatcher::GLOBAL_INIT",
];

/// Ends the name of the thread-local that tokio's `task_local!` defines.
const TASK_LOCAL_SUFFIX: &str = "::__KEY";

#[derive(Clone, Copy)]
enum Policy {
    Shared,
    Isolated,
    /// Shared, until a host that changed the variable restarts.
    Watched,
    /// Holds a value only during a poll.
    TaskLocal,
}

pub(super) struct Rule {
    pattern: WildMatch,
    policy: Policy,
    /// Applies if a constructor or the set-up function changed the variable. Its value may then own heap memory, so it
    /// cannot be copied.
    modified_policy: Policy,
}

impl Sim {
    /// Declares that all hosts and incarnations may share the statics and thread-locals whose paths match `pattern`,
    /// such as `sim::DELIVERY_COUNT` or `relay::tables::*`. The last matching declaration applies.
    pub fn share_statics(&mut self, pattern: &str) {
        let rule = Rule { pattern: WildMatch::new(pattern), policy: Policy::Shared, modified_policy: Policy::Shared };
        with_world(|world| world.statics.rules.push(rule));
    }

    /// Gives each incarnation its own copy, with the initial value, of the statics and thread-locals whose paths match
    /// `pattern`. The last matching declaration applies.
    ///
    /// All copies have one address, so a host must not pass a reference to such a variable to another host. A variable
    /// that a constructor or the set-up function changed is not isolated; a restart can report it as `shared_static`.
    ///
    /// A `pattern` that matches no variable is a usage error.
    #[track_caller]
    pub fn isolate_statics(&mut self, pattern: &str) {
        self.isolation_patterns.push((Location::caller(), WildMatch::new(pattern)));
        let rule =
            Rule { pattern: WildMatch::new(pattern), policy: Policy::Isolated, modified_policy: Policy::Watched };
        with_world(|world| world.statics.rules.push(rule));
    }

    /// A misspelt pattern would leave the state of a dependency shared between incarnations, with no report.
    pub(crate) fn check_isolation_patterns(&self, variables: &[StaticVariable]) {
        for (location, pattern) in &self.isolation_patterns {
            if !variables.iter().any(|variable| pattern.matches(&variable.symbol.name)) {
                let help =
                    "a path starts with the crate name, with `_` for `-`; the build omits variables that never change";
                reject_usage(location, format!("no static or thread-local matches \"{pattern}\"; {help}"));
            }
        }
    }
}

impl Statics {
    /// Starts to watch or isolate those of `variables` that are not shared.
    pub(crate) fn track_variables(&mut self, mut variables: Vec<StaticVariable>, host_count: usize) {
        let default_rules = PROCESS_SINGLETONS.map(|pattern| Rule {
            pattern: WildMatch::new(pattern),
            policy: Policy::Isolated,
            modified_policy: Policy::Shared,
        });
        // The optimizer can split a variable into several symbols of one name, which need one policy.
        let mut modified_names = BTreeSet::new();
        for variable in &mut variables {
            if xxh3_64(variable.access_bytes()) != variable.symbol.initial_hash {
                modified_names.insert(variable.symbol.name.clone());
            }
        }
        for mut variable in variables {
            let symbol = &variable.symbol;
            let policy = match default_rules.iter().chain(&self.rules).rfind(|rule| rule.pattern.matches(&symbol.name))
            {
                _ if symbol.is_thread_local && symbol.name.ends_with(TASK_LOCAL_SUFFIX) => Policy::TaskLocal,
                Some(rule) if modified_names.contains(&symbol.name) => rule.modified_policy,
                Some(rule) => rule.policy,
                None if symbol.is_user_defined => Policy::Watched,
                None => Policy::Shared,
            };
            let track_variable = || TrackedVariable { snapshot: variable.access_bytes().into(), variable };
            match policy {
                Policy::Shared => {}
                Policy::TaskLocal => self.task_locals.push(track_variable()),
                Policy::Isolated => {
                    self.unmodified.push(track_variable());
                    self.is_active = true;
                }
                Policy::Watched => {
                    let is_changed_by = vec![false; host_count].into();
                    self.watched.push(WatchedVariable { tracked: track_variable(), is_changed_by });
                }
            }
        }
    }
}
