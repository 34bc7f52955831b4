//! Checks that the overlay, which replaces private modules of tokio, fits the locked version.

use std::io::Write;
use std::ops::RangeInclusive;
use std::path::Path;

use cargo_metadata::semver::Version;

use crate::error::BuildError;
use crate::log_overlay::Edit;

const SCHEDULER_IMPORT: &[(&str, &str)] =
    &[("use crate::runtime::scheduler;", "use crate::runtime::io::registration as scheduler;")];

/// Locks, semaphores and bounded channels complete an acquisition with this expression.
const PREEMPTION: &[(&str, &str)] = &[(
    "Poll::Ready(Ok(()))\n",
    "if relaysim_core::task::offer_preemption().is_pending() { *queued = false; semaphore.release(needed); \
     return Poll::Pending; } %",
)];

const TRY_LOCK: &[(&str, &str)] = &[(
    "match self.s.try_acquire(",
    "relaysim_core::preemption_points::handle_try_lock(&self.s as *const _ as usize); %",
)];

/// The first three make `AsyncFd` and the Unix sockets get the current runtime from the overlay's `registration.rs`.
pub(crate) const EDITS: &[Edit] = &[
    Edit::Replace("runtime/io/mod.rs", &[("mod registration;", "pub(crate) %")]),
    Edit::Replace("io/async_fd.rs", SCHEDULER_IMPORT),
    Edit::Replace("io/poll_evented.rs", SCHEDULER_IMPORT),
    Edit::Replace("sync/batch_semaphore.rs", PREEMPTION),
    Edit::Replace("sync/mutex.rs", TRY_LOCK),
    Edit::Replace("sync/rwlock.rs", TRY_LOCK),
    // A loop of `try_lock` calls can wait for a preempted thread.
    Edit::Replace(
        "sync/batch_semaphore.rs",
        &[("return Err(TryAcquireError::NoPermits);", "std::hint::spin_loop(); %")],
    ),
    // It resumes the panic, so the simulator need not count the call.
    Edit::Replace(
        "sync/task/atomic_waker.rs",
        &[("std::panic::catch_unwind(", "std::panic::__untracked::catch_unwind(")],
    ),
    Edit::Replace("runtime/context.rs", &[("waker.wake_by_ref();", "relaysim_core::task::defer_wake(waker);")]),
];

/// A later version gets a warning. If it adds a path to its real scheduler or clock, the guard still applies.
const SUPPORTED_MINOR_VERSIONS: RangeInclusive<u64> = 38..=55;

/// The overlay's files that only some minor versions have.
const VERSIONED_FILES: [(&str, RangeInclusive<u64>); 3] =
    [("runtime/coop.rs", 0..=43), ("task/coop/mod.rs", 44..=u64::MAX), ("util/blocking_check.rs", 44..=u64::MAX)];

/// Returns the `cfg`s with which the facade selects the behaviour of tokio `version`.
pub(crate) fn list_version_cfgs(version: &Version) -> Vec<String> {
    // 1.51.0 let other workers steal the task in a LIFO slot, and 1.51.2 and 1.52.2 reverted that.
    let steals_lifo_task = matches!((version.minor, version.patch), (51 | 52, 0 | 1));
    let cfgs = (0..=version.minor).map(|minor| format!("tokio_since_{}_{minor}", version.major));
    cfgs.chain(steals_lifo_task.then(|| "tokio_steals_lifo_task".into())).collect()
}

/// Fails if `version` is too old, or one of `overlay_files` replaces no file below `source_directory`.
pub(crate) fn check_overlay<'a>(
    version: &Version,
    source_directory: &Path,
    overlay_files: impl IntoIterator<Item = &'a Path>,
) -> Result<(), BuildError> {
    let (oldest_minor, newest_minor) = SUPPORTED_MINOR_VERSIONS.into_inner();
    if version.minor < oldest_minor {
        return Err(BuildError::UnsupportedTokio { version: version.to_string(), oldest_minor, newest_minor });
    } else if version.minor > newest_minor {
        let _ = writeln!(
            std::io::stderr(),
            "warning: tokio {version} is newer than those that relaysim was tested with; if the build fails, or a new \
             function finds no runtime, run `cargo update tokio --precise 1.{newest_minor}.0` or upgrade relaysim"
        );
    }
    let is_expected = |file: &&Path| {
        VERSIONED_FILES.iter().all(|(name, minor_versions)| file != name || minor_versions.contains(&version.minor))
    };
    let mut paths = overlay_files.into_iter().filter(is_expected).map(|file| source_directory.join(file));
    paths.find(|path| !path.is_file()).map_or(Ok(()), |path| Err(BuildError::MissingTokioModule { path, newest_minor }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_releases_before_the_revert_steal_from_the_lifo_slot() {
        let versions = (50..=53).flat_map(|minor| (0..=4).map(move |patch| Version::new(1, minor, patch)));
        let steals = |version: &Version| list_version_cfgs(version).iter().any(|cfg| cfg == "tokio_steals_lifo_task");
        let names = Vec::from_iter(versions.filter(steals).map(|version| version.to_string()));
        assert_eq!(names, ["1.51.0", "1.51.1", "1.52.0", "1.52.1"]);
    }

    #[test]
    fn unsupported_version_and_unreplaced_file_are_named() {
        let directory = tempfile::tempdir().unwrap();
        crate::filesystem::write_if_changed(&directory.path().join("runtime/coop.rs"), "mod budget;").unwrap();
        let check_version = |minor| {
            let files = ["runtime/coop.rs", "task/coop/mod.rs"].map(Path::new);
            check_overlay(&Version::new(1, minor, 0), directory.path(), files).map_err(|error| error.to_string())
        };
        assert_eq!([check_version(38), check_version(43)], [Ok(()), Ok(())]);
        assert!(check_version(44).unwrap_err().contains("task/coop/mod.rs"));
        assert!(check_version(37).unwrap_err().starts_with("tokio 1.37.0 is not supported"));

        let later_minor = SUPPORTED_MINOR_VERSIONS.end() + 1;
        assert!(check_version(later_minor).unwrap_err().contains("task/coop/mod.rs"));
        crate::filesystem::write_if_changed(&directory.path().join("task/coop/mod.rs"), "mod budget;").unwrap();
        assert_eq!(check_version(later_minor), Ok(()));
    }
}
