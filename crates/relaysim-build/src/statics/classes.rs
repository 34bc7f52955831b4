//! Assigns a [`StaticClass`] to each variable.

use std::collections::BTreeSet;

use cargo_metadata::{Metadata, Target};
use relaysim_format::StaticClass::{self, Inherited, Isolated, Seeded, Shared};
use wildmatch::WildMatch;

use super::names::RustName;

const TEST_ENTRY_SUFFIX: &str = "::RELAYSIM_TEST_ENTRY";
/// Macros define these in the calling crate, outside the paged sections, and a simulation build never writes them.
const CONSTANT_SUFFIXES: [&str; 3] = ["::__CALLSITE", "::CALLSITE", TEST_ENTRY_SUFFIX];

/// The state of the preemption points belongs to the simulator.
const FACADE_PREFIXES: [&str; 2] = ["core::__relaysim::", "std::__relaysim::held_locks::"];

/// The exceptions to isolation. The first match applies.
const FIXED_CLASSES: &[(&str, StaticClass)] = &[
    // CPU features, and what the kernel offers.
    ("getrandom::*", Shared),
    ("httparse::simd::*", Shared),
    ("libm::math::arch::*", Shared),
    ("memchr::arch::*", Shared),
    ("ring::cpu::*", Shared),
    ("std_detect::*", Shared),
    // The simulator's side of the facade of std.
    ("std::__relaysim::*", Shared),
    // Hasher seeds, which follow only the run's seed. A map that the test passes to a host needs those of its creator.
    ("ahash::random_state::*SEEDS", Shared),
    ("foldhash::seed::global::*", Shared),
    // Tables of all threads, which keep values that the test passes to several hosts safe.
    ("arc_swap::debt::list::LIST_HEAD", Shared),
    ("std::panicking::panic_count::GLOBAL_PANIC_COUNT", Shared),
    // The IDs of threads that share a value must differ, so each process counts from another start.
    ("regex_automata::util::pool::inner::COUNTER", Seeded),
    ("std::thread::*ThreadId::new::COUNTER", Seeded),
    // Generators that take no entropy from the kernel.
    ("foldhash::seed::*::PER_HASHER_NONDETERMINISM", Seeded),
    ("futures_util::async_await::random::*::COUNTER", Seeded),
    // Its initialization would read the clock. The guard seeds it in each thread.
    ("fastrand::global_rng::RNG", Inherited),
    ("std::panicking::HOOK", Inherited),
    // The set-up function modifies these as a side effect, and no host can expect its values.
    ("ahash::random_state::*", Isolated),
    ("arc_swap::*", Isolated),
    ("chrono::*", Isolated),
    ("crossbeam_channel::*", Isolated),
    ("crossbeam_epoch::default::HANDLE", Isolated),
    ("dashmap::default_shard_amount::*", Isolated),
    ("fastrand::RNG", Isolated),
    ("futures_executor::*", Isolated),
    ("futures_util::*", Isolated),
    ("parking_lot_core::*", Isolated),
    ("rand::*", Isolated),
    ("regex_automata::*", Isolated),
    ("std::*", Isolated),
    ("tokio::*", Isolated),
    ("tokio_real::*", Isolated),
    ("tracing_core::dispatcher::CURRENT_STATE", Isolated),
];

/// What the dependency graph says about each crate, by name.
pub(crate) struct CrateRoles {
    user_libraries: BTreeSet<String>,
    /// The packages with a `links` key.
    c_wrappers: BTreeSet<String>,
    /// The targets in `tests/`, which hold no code under test.
    integration_tests: BTreeSet<String>,
}

impl CrateRoles {
    pub(crate) fn new(graph: &Metadata, user_packages: &BTreeSet<&str>) -> Self {
        let list_crates = |is_user: bool, needs_links: bool, is_selected: fn(&Target) -> bool| {
            let packages = graph.packages.iter().filter(|package| {
                user_packages.contains(package.name.as_str()) == is_user && (package.links.is_some() || !needs_links)
            });
            let targets = packages.flat_map(|package| &package.targets).filter(|target| is_selected(target));
            targets.map(|target| target.name.replace('-', "_")).collect()
        };
        let is_library = |target: &Target| target.is_lib() || target.is_rlib();
        Self {
            user_libraries: list_crates(true, false, |target| target.is_lib() || target.is_rlib() || target.is_bin()),
            c_wrappers: list_crates(false, true, is_library),
            integration_tests: list_crates(true, false, Target::is_test),
        }
    }
}

pub(super) struct Classifier<'a> {
    roles: &'a CrateRoles,
    /// The crate hash and path prefix of the test's own code.
    test_modules: BTreeSet<(&'a str, String)>,
    fixed_classes: Vec<(WildMatch, StaticClass)>,
}

impl<'a> Classifier<'a> {
    /// `names` are all variables of the executable.
    pub(super) fn new(roles: &'a CrateRoles, names: impl Iterator<Item = &'a RustName<'a>>) -> Self {
        let find_test_module = |name: &'a RustName<'a>| {
            let module = name.path.strip_suffix(TEST_ENTRY_SUFFIX)?.rsplit_once("::")?.0;
            let is_whole_crate = roles.integration_tests.contains(name.crate_name);
            Some((name.crate_hash, format!("{}::", if is_whole_crate { name.crate_name } else { module })))
        };
        let fixed_classes = FIXED_CLASSES.iter().map(|&(pattern, class)| (WildMatch::new(pattern), class)).collect();
        Self { roles, test_modules: names.filter_map(find_test_module).collect(), fixed_classes }
    }

    /// Returns `None` for a variable of the simulator, and for a constant.
    pub(super) fn classify_variable(&self, name: &RustName<'_>, size: u64) -> Option<StaticClass> {
        let RustName { crate_hash, crate_name, path } = name;
        let mut test_modules = self.test_modules.iter().filter(|(hash, _)| hash == crate_hash).peekable();
        let is_in_executable_crate = test_modules.peek().is_some();
        let is_user_defined = is_in_executable_crate || self.roles.user_libraries.contains(*crate_name);
        let is_constant = CONSTANT_SUFFIXES.iter().any(|suffix| path.ends_with(suffix));
        let is_facade_state = FACADE_PREFIXES.iter().any(|prefix| path.starts_with(prefix));
        if is_constant || is_facade_state || !is_user_defined && crate_name.split('_').next() == Some("relaysim") {
            return None;
        }
        let fixed_class = self.fixed_classes.iter().find(|(pattern, _)| pattern.matches(path));
        Some(match fixed_class {
            // The storage of `task_local!`.
            _ if path.ends_with("::__KEY") => Isolated,
            _ if test_modules.any(|(_, prefix)| path.starts_with(prefix)) => StaticClass::Test,
            Some(&(_, class)) if !is_in_executable_crate => class,
            _ if is_user_defined => StaticClass::Workspace,
            // The cache that `cpufeatures::new!` defines in the calling crate.
            _ if size == 1 && path.ends_with("::STORAGE") => Shared,
            _ if self.roles.c_wrappers.contains(*crate_name) => StaticClass::CWrapper,
            _ => StaticClass::Dependency,
        })
    }
}

/// Returns the name and the class of a `symbol` that rustc did not mangle.
pub(super) fn classify_c_variable(symbol: &str) -> (String, Option<StaticClass>) {
    // A copy of a shared library's variable has a version after `@`.
    let class = match symbol.split('@').next().unwrap_or_default() {
        "environ" | "__environ" => Inherited,
        _ => StaticClass::C,
    };
    (format!("c::{symbol}"), Some(class))
}
