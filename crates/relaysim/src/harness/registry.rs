//! The tests of the build, which constructors register.

use relaysim_core::Sim;

/// A function with the attribute `#[relaysim::test]`.
pub struct TestEntry {
    /// The function's path, starting with its crate.
    pub path: &'static str,
    /// The function.
    pub set_up: fn(&mut Sim),
}

inventory::collect!(TestEntry);

pub(super) fn find_test(name: &str) -> Option<&'static TestEntry> {
    inventory::iter::<TestEntry>().find(|test| crate::__private::strip_crate_name(test.path) == name)
}

pub(super) fn list_test_names() -> Vec<&'static str> {
    let mut names: Vec<_> =
        inventory::iter::<TestEntry>().map(|test| crate::__private::strip_crate_name(test.path)).collect();
    names.sort_unstable();
    names
}
