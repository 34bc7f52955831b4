//! The flags that a simulation build adds to the user's.

use crate::BuildError;

/// These follow the user's flags, so they take precedence.
pub(crate) const SIMULATION_FLAGS: [&str; 8] = [
    "--cfg=relaysim",
    "--check-cfg=cfg(relaysim)",
    // The default backend finds `getrandom` with `dlsym`, which fails in a static executable.
    "--cfg=getrandom_backend=\"linux_getrandom\"",
    // smol and async-std use rustix, whose default backend bypasses the `libc` crate.
    "--cfg=rustix_use_libc",
    "-Crelocation-model=static",
    // The guard defines symbols that the static glibc defines too.
    "-Clink-arg=-Wl,--allow-multiple-definition",
    // The guard forbids threads, so atomic operations can be plain ones.
    "-Cpasses=lower-atomic",
    // Merging identical calls, such as two of `abort`, erases the line that a failure reports.
    "-Cllvm-args=-enable-tail-merge=false",
];

pub(crate) const STATIC_LINKING_FLAG: &str = "-Ctarget-feature=+crt-static";
/// Calls from shared libraries must reach the guard's replacements of libc's functions.
pub(crate) const DYNAMIC_LINKING_FLAG: &str = "-Clink-arg=-rdynamic";

/// For a release build. These inline SipHash and channel operations (journal/compiler-settings.md).
pub(crate) const INLINING_FLAGS: [&str; 3] = [
    "-Cllvm-args=-inlinehint-threshold=6000",
    "-Cllvm-args=-inline-threshold=600",
    // LLVM's default for `#[cold]` functions, which the previous flag would replace.
    "-Cllvm-args=-inlinecold-threshold=45",
];

/// Options whose value can be the next argument, with the separator that joins the two.
const SEPARABLE_OPTIONS: [(&str, &str); 3] = [("-C", ""), ("--codegen", "="), ("--remap-path-prefix", "=")];

/// Returns `user_flags` without those that a simulation build cannot use, followed by its own flags.
pub(crate) fn extend_user_flags(user_flags: Vec<String>) -> Result<Vec<String>, BuildError> {
    let (mut flags, mut user_flags) = (Vec::new(), user_flags.into_iter());
    while let Some(mut flag) = user_flags.next() {
        if let Some((_, separator)) = SEPARABLE_OPTIONS.iter().find(|(option, _)| *option == flag) {
            flag = format!("{flag}{separator}{}", user_flags.next().unwrap_or_default());
        }
        if flag.replace('_', "-").ends_with("target-cpu=native") {
            return Err(BuildError::NativeTargetCpu);
        }
        flags.extend((!is_unusable(&flag)).then_some(flag));
    }
    flags.extend(SIMULATION_FLAGS.map(String::from));
    Ok(flags)
}

/// Removes each `-C panic`, with which rustc refuses to compile a test. Returns the value of the last one.
pub(crate) fn remove_panic_strategy(flags: &mut Vec<String>) -> Option<String> {
    let is_strategy = |flag: &mut String| flag.starts_with("-Cpanic=") || flag.starts_with("--codegen=panic=");
    flags.extract_if(.., is_strategy).last()?.rsplit('=').next().map(String::from)
}

/// A build needs its symbols, its real source paths, and rustc's default linker, which supports linker scripts.
fn is_unusable(flag: &str) -> bool {
    let linker_argument = flag.split_once("link-arg=").map_or("", |(_, argument)| argument);
    flag.starts_with("--remap-path-prefix=")
        || linker_argument.starts_with("--ld-path=")
        || linker_argument.strip_prefix("-fuse-ld=").is_some_and(|linker| !["lld", "bfd"].contains(&linker))
        || ["-s", "-Wl,-s", "-Wl,--strip-all"].contains(&linker_argument)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn extend_flags(flags: &str) -> Result<Vec<String>, BuildError> {
        extend_user_flags(flags.split(' ').map(String::from).collect())
    }

    #[test]
    fn rejects_every_spelling_of_the_native_cpu() {
        for flags in ["-Ctarget-cpu=native", "-C target-cpu=native", "--codegen=target_cpu=native"] {
            assert!(matches!(extend_flags(flags), Err(BuildError::NativeTargetCpu)), "{flags}");
        }
    }

    #[test]
    fn panic_strategy_is_removed_and_returned() {
        let mut flags = extend_flags("--codegen panic=unwind -C panic=abort").unwrap();
        assert_eq!(remove_panic_strategy(&mut flags).as_deref(), Some("abort"));
        assert_eq!(flags, SIMULATION_FLAGS);
    }

    #[test]
    fn simulation_flags_follow_the_usable_user_flags() {
        let flags =
            extend_flags("-C link-arg=-fuse-ld=mold -C target-cpu=x86-64-v3 --remap-path-prefix /=. -Clink-arg=-s");
        assert_eq!(flags.unwrap(), [&["-Ctarget-cpu=x86-64-v3"][..], &SIMULATION_FLAGS].concat());
    }
}
