//! The tests of the build. The linker collects them, so listing them runs no constructor.

use crate::__private::strip_crate_name;
use relaysim_core::{ProgramEntry, Sim};
use relaysim_format::protocol::CANARY_TEST_NAME;

/// A function with the attribute `#[relaysim::test]`.
pub struct TestEntry {
    /// The function's path, starting with its crate.
    pub path: &'static str,
    /// The function.
    pub set_up: fn(&mut Sim),
    /// The relative and absolute path, and the contents, of each declared file.
    pub files: &'static [([&'static str; 2], &'static [u8])],
    /// The name of each declared environment variable, and its value during the build.
    pub environment: &'static [(&'static str, Option<&'static str>)],
    /// The programs of the test's package.
    pub programs: &'static [ProgramEntry],
    /// The heap size at which a run fails.
    pub memory_limit_mib: u64,
}

impl TestEntry {
    /// Returns each declared file under its relative and its absolute path.
    pub(super) fn list_files(&self) -> Vec<(String, &'static [u8])> {
        self.files.iter().flat_map(|&(paths, contents)| paths.map(|path| (path.into(), contents))).collect()
    }

    pub(super) fn list_variables(&self) -> Vec<(String, String)> {
        self.environment.iter().filter_map(|&(name, value)| Some((name.into(), value?.into()))).collect()
    }
}

/// Every test of the executable.
#[linkme::distributed_slice]
pub static RELAYSIM_TESTS: [TestEntry];

static CANARY_TEST: TestEntry = TestEntry {
    path: CANARY_TEST_NAME,
    set_up: |sim| sim.add_client("canary", fail_canary()),
    files: &[],
    environment: &[],
    programs: &[],
    memory_limit_mib: 64,
};

async fn fail_canary() -> std::io::Result<()> {
    panic!("the canary fails on purpose, to prove that failures are reported")
}

/// Returns `None` unless exactly one test has `name`. Blocks are not part of a name, so several can.
pub(super) fn find_test(name: &str) -> Option<&'static TestEntry> {
    if name == CANARY_TEST_NAME {
        return Some(&CANARY_TEST);
    }
    let mut tests = RELAYSIM_TESTS.iter().filter(|test| strip_crate_name(test.path) == name);
    tests.next().filter(|_| tests.next().is_none())
}

pub(super) fn list_test_names() -> Vec<&'static str> {
    let mut names: Vec<_> = RELAYSIM_TESTS.iter().map(|test| strip_crate_name(test.path)).collect();
    names.sort_unstable();
    names
}
