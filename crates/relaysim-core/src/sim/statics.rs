//! What a test declares about ambiguous variables.

use super::Sim;
use crate::outcome::{end_run, reject_usage};
use relaysim_model::{Isolation, Sharing};
use std::panic::Location;
use wildmatch::WildMatch;

pub(crate) struct Declaration {
    pattern: WildMatch,
    sharing: Sharing,
    location: &'static Location<'static>,
    has_match: bool,
}

/// Statics and thread-locals.
///
/// ```
/// # use relaysim_core::Sim;
/// # fn set_up(sim: &mut Sim) {
/// sim.share_statics("sim::*");
/// sim.isolate_statics("sim::SESSION_CACHE");
/// # }
/// ```
impl Sim {
    /// Gives all hosts and the test one copy of the statics and thread-locals whose paths match `pattern`, such as
    /// `sim::DELIVERY_COUNT` or `log::*, tracing*`. The last matching declaration applies.
    #[track_caller]
    pub fn share_statics(&mut self, pattern: &str) {
        self.declare_statics(pattern, Sharing::Shared);
    }

    /// Gives each incarnation its own copy, with the initial value, of the statics and thread-locals whose paths match
    /// `pattern`. The last matching declaration applies.
    ///
    /// That is the default, unless the test's own code defines the variable, the set-up function modifies it, or a
    /// client only reads it while hosts modify it.
    /// A `pattern` that matches no variable is a usage error.
    #[track_caller]
    pub fn isolate_statics(&mut self, pattern: &str) {
        self.declare_statics(pattern, Sharing::Isolated);
    }

    #[track_caller]
    fn declare_statics(&mut self, pattern: &str, sharing: Sharing) {
        for pattern in pattern.split(',').map(|pattern| WildMatch::new(pattern.trim())) {
            self.static_declarations.push(Declaration {
                pattern,
                sharing,
                location: Location::caller(),
                has_match: false,
            });
        }
    }

    pub(crate) fn apply_static_declarations(&mut self, isolation: &dyn Isolation) {
        let result = isolation.apply_declarations(&mut |name| {
            let matches = self.static_declarations.iter_mut().filter(|declaration| declaration.pattern.matches(name));
            matches.fold(None, |_, declaration| {
                declaration.has_match = true;
                Some(declaration.sharing)
            })
        });
        for Declaration { pattern, sharing, location, has_match } in &self.static_declarations {
            if *sharing == Sharing::Isolated && !has_match {
                let help =
                    "a path starts with the crate name, with `_` for `-`; the build omits variables that never change";
                reject_usage(location, format!("no static or thread-local matches \"{pattern}\"; {help}"));
            }
        }
        result.unwrap_or_else(|failure| end_run((*failure).into()));
    }
}
