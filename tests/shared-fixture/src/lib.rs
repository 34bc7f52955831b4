//! nextest starts a process per test, so a `LazyLock` alone would build its fixture for each of them.

#![forbid(unsafe_code)]

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Returns the result of the first call of `compute` for the fixture `$name` in this nextest run.
///
/// Without nextest, it always calls `compute`. If `compute` panics, the next test calls it again.
#[macro_export]
macro_rules! share_fixture {
    ($name:literal, $compute:expr) => {
        $crate::load_or_compute(
            concat!(env!("CARGO_TARGET_TMPDIR"), "/", $name, ".fixture").as_ref(),
            std::env::var("NEXTEST_RUN_ID").ok().as_deref(),
            $compute,
        )
    };
}

/// Returns the value that the file at `path` holds for `run_id`, or else computes and stores it.
pub fn load_or_compute<T: Serialize + DeserializeOwned>(
    path: &Path,
    run_id: Option<&str>,
    compute: impl FnOnce() -> T,
) -> T {
    let Some(run_id) = run_id else { return compute() };
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let mut file = File::options().create(true).read(true).append(true).open(path).unwrap();
    file.lock().unwrap();
    let value = match io::read_to_string(&file).unwrap().strip_prefix(run_id) {
        Some(json) => serde_json::from_str(json).unwrap(),
        None => {
            let value = compute();
            file.set_len(0).unwrap();
            file.write_all(format!("{run_id}{}", serde_json::to_string(&value).unwrap()).as_bytes()).unwrap();
            value
        }
    };
    file.unlock().unwrap();
    value
}

#[cfg(test)]
mod tests {
    use super::load_or_compute;

    #[test]
    fn value_is_reused_only_within_its_run() {
        let directory = tempfile::tempdir().unwrap();
        let load = |run_id, value: u8| load_or_compute(&directory.path().join("fixture"), run_id, || value);
        assert_eq!([load(Some("a"), 1), load(Some("a"), 2), load(Some("b"), 3), load(None, 4)], [1, 1, 3, 4]);
    }
}
