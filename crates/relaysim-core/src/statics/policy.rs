//! Assigns a policy to each variable when the set-up function has returned.

use super::{ChangeDetector, HeapInspector, PointeeTracker, StaticVariable, Statics, TrackedVariable, WatchedVariable};
use crate::Sim;
use crate::outcome::reject_usage;
use crate::world::with_world;
use relaysim_model::{ENVIRONMENT_SYMBOL, PANIC_HOOK_SYMBOL};
use std::collections::BTreeSet;
use std::panic::Location;
use wildmatch::WildMatch;

/// Variables that a `main` function sets once. Setting a shared one again would fail.
const PROCESS_SINGLETONS: [&str; 6] = [
    "log::LOGGER",
    "log::MAX_LOG_LEVEL_FILTER",
    "log::STATE",
    "rustls::*::PROCESS_DEFAULT_PROVIDER",
    "tracing_core::dispatcher::GLOBAL_DISPATCH",
    "tracing_core::dispatcher::GLOBAL_INIT",
];

/// CPU feature caches, random generators and lock queues. They hold no process state, so no failure report names them.
const STATELESS_VARIABLES: [&str; 11] = [
    "*_cpuid::STORAGE",
    "ahash::*",
    "fastrand::*",
    "foldhash::*",
    "getrandom::*",
    "httparse::*",
    "memchr::*",
    "parking_lot_core::*",
    "rand::*",
    "regex_automata::*",
    "ring::*",
];

/// Ends the name of the thread-local that tokio's `task_local!` defines.
const TASK_LOCAL_SUFFIX: &str = "::__KEY";

#[derive(Clone, Copy)]
enum Policy {
    Shared,
    Isolated,
    /// Isolated, starting from the value after the set-up function. It costs nothing until a host changes it.
    Inherited,
    /// Shared, until a host that changed the variable restarts.
    Watched,
    /// Shared, and named in the report of a failure that follows a restart.
    Unwatched,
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

impl Rule {
    fn new(pattern: &str, policy: Policy, modified_policy: Policy) -> Self {
        Self { pattern: WildMatch::new(pattern), policy, modified_policy }
    }
}

fn add_rule(pattern: &str, policy: Policy, modified_policy: Policy) {
    with_world(|world| world.statics.rules.push(Rule::new(pattern, policy, modified_policy)));
}

impl Sim {
    /// Declares that all hosts and incarnations may share the statics and thread-locals whose paths match `pattern`,
    /// such as `sim::DELIVERY_COUNT` or `relay::tables::*`. The last matching declaration applies.
    pub fn share_statics(&mut self, pattern: &str) {
        add_rule(pattern, Policy::Shared, Policy::Shared);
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
        self.static_patterns.push((Location::caller(), WildMatch::new(pattern)));
        add_rule(pattern, Policy::Isolated, Policy::Watched);
    }

    /// Ends the run as `shared_static` if a host restarts after it changed a static or thread-local whose path matches
    /// `pattern`. That is the default for the workspace's own crates. The last matching declaration applies.
    ///
    /// A `pattern` that matches no variable is a usage error.
    #[track_caller]
    pub fn watch_statics(&mut self, pattern: &str) {
        self.static_patterns.push((Location::caller(), WildMatch::new(pattern)));
        add_rule(pattern, Policy::Watched, Policy::Watched);
    }

    /// A misspelt pattern would leave the state of a dependency shared between incarnations, with no report.
    pub(crate) fn check_static_patterns(&self, variables: &[StaticVariable]) {
        for (location, pattern) in &self.static_patterns {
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
    pub(crate) fn track_variables(&mut self, variables: Vec<StaticVariable>, heap: HeapInspector) {
        self.pointee_tracker = Some(PointeeTracker::new(heap));
        let singleton_rules = PROCESS_SINGLETONS.map(|pattern| Rule::new(pattern, Policy::Isolated, Policy::Shared));
        let stateless_patterns = STATELESS_VARIABLES.map(WildMatch::new);
        // The optimizer can split a variable into several symbols of one name, which need one policy.
        let modified_variables = variables.iter().filter(|variable| variable.is_modified());
        let modified_names = BTreeSet::from_iter(modified_variables.map(|variable| variable.symbol.name.clone()));
        if let Some(panic_hook) = variables.iter().find(|variable| variable.symbol.name == PANIC_HOOK_SYMBOL) {
            self.activation = ChangeDetector::from_vtable(panic_hook);
        }
        for variable in variables {
            let symbol = &variable.symbol;
            let policy =
                match singleton_rules.iter().chain(&self.rules).rfind(|rule| rule.pattern.matches(&symbol.name)) {
                    _ if symbol.is_thread_local && symbol.name.ends_with(TASK_LOCAL_SUFFIX) => Policy::TaskLocal,
                    _ if [ENVIRONMENT_SYMBOL, PANIC_HOOK_SYMBOL].contains(&&*symbol.name) => Policy::Inherited,
                    Some(rule) if modified_names.contains(&symbol.name) => rule.modified_policy,
                    Some(rule) => rule.policy,
                    None if symbol.is_user_defined => Policy::Watched,
                    None if stateless_patterns.iter().any(|pattern| pattern.matches(&symbol.name)) => Policy::Shared,
                    None => Policy::Unwatched,
                };
            let track_variable =
                |variable: StaticVariable| TrackedVariable { snapshot: variable.read_bytes().into(), variable };
            match policy {
                Policy::Shared => {}
                Policy::TaskLocal => self.task_locals.push(track_variable(variable)),
                Policy::Inherited => self.unmodified.push(track_variable(variable)),
                Policy::Isolated => {
                    self.unmodified.push(track_variable(variable));
                    self.enable_switching();
                }
                Policy::Watched => self.watched.push(WatchedVariable::new(track_variable(variable))),
                Policy::Unwatched => self.unwatched.push(variable),
            }
        }
    }
}
