//! The tests of the build, which constructors register.

use relaysim_core::Sim;
use relaysim_format::protocol::CANARY_TEST_NAME;

/// A function with the attribute `#[relaysim::test]`.
pub struct TestEntry {
    /// The function's path, starting with its crate.
    pub path: &'static str,
    /// The function.
    pub set_up: fn(&mut Sim),
}

inventory::collect!(TestEntry);

static CANARY_TEST: TestEntry =
    TestEntry { path: CANARY_TEST_NAME, set_up: |sim| sim.add_client("canary", fail_canary()) };

async fn fail_canary() -> std::io::Result<()> {
    panic!("the canary fails on purpose, to prove that failures are reported")
}

pub(super) fn find_test(name: &str) -> Option<&'static TestEntry> {
    if name == CANARY_TEST_NAME {
        return Some(&CANARY_TEST);
    }
    inventory::iter::<TestEntry>().find(|test| crate::__private::strip_crate_name(test.path) == name)
}

pub(super) fn list_test_names() -> Vec<&'static str> {
    let mut names: Vec<_> =
        inventory::iter::<TestEntry>().map(|test| crate::__private::strip_crate_name(test.path)).collect();
    names.sort_unstable();
    names
}
