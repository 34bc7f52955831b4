//! The cargo profile of simulation builds.

use std::collections::BTreeSet;

use toml::{Table, toml};

use crate::manifest::get_or_insert_table;

pub(crate) const PROFILE_NAME: &str = "relaysim";

/// Adds `[profile.relaysim]` to the root manifest. Values that the user has set there take precedence.
///
/// `typed_packages` get full debug information, which has the types of their statics.
pub(crate) fn add_profile(manifest: &mut Table, user_packages: &BTreeSet<&str>, typed_packages: &[&str]) {
    let profile = get_or_insert_table(manifest, &["profile", PROFILE_NAME]);
    for check in ["debug-assertions", "overflow-checks"] {
        if !profile.contains_key(check) {
            for name in user_packages {
                get_or_insert_table(profile, &["package", name]).entry(check).or_insert(true.into());
            }
        }
    }
    for name in typed_packages {
        get_or_insert_table(profile, &["package", name]).entry("debug").or_insert("full".into());
    }
    let defaults = toml! {
        inherits = "release"
        opt-level = 3
        // 17% faster than no LTO, at three times the rebuild time (journal/speed.md).
        lto = "fat"
        codegen-units = 1
        panic = "unwind"
        // A failure's backtrace is resolved from the archived executable alone.
        debug = "line-tables-only"
        split-debuginfo = "off"
        strip = "none"
    };
    for (key, value) in defaults {
        profile.entry(key).or_insert(value);
    }
}

/// Returns whether the user's root manifest sets `debug-assertions` in `[profile.relaysim]`, for any package.
pub(crate) fn sets_debug_assertions(mut manifest: Table) -> bool {
    get_or_insert_table(&mut manifest, &["profile", PROFILE_NAME]).to_string().contains("debug-assertions")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn user_settings_take_precedence() {
        let mut manifest = toml! {
            [profile.relaysim]
            opt-level = 1
            overflow-checks = false
            package.codec.debug-assertions = false
        };
        add_profile(&mut manifest, &["codec", "relay"].into(), &["relay"]);
        let profile = &manifest["profile"]["relaysim"];
        assert_eq!(profile["opt-level"], 1.into());
        assert_eq!(profile["debug"], "line-tables-only".into());
        let expected = toml! {
            codec.debug-assertions = false
            relay.debug = "full"
            relay.debug-assertions = true
        };
        assert_eq!(profile["package"], expected.into());
    }
}
