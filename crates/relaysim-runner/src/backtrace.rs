//! Resolves code addresses to source locations with the build's DWARF line tables.

use addr2line::Loader;
use relaysim_format::Failure;
use std::path::Path;

/// Parts of a path that mark the standard library or a dependency from a registry or git.
const EXTERNAL_PATH_MARKERS: [&str; 5] = ["/rustc/", "/rust/deps/", "/rustlib/", "/registry/src/", "/git/checkouts/"];
/// The simulator's packages, which can be path dependencies.
const SIMULATOR_PACKAGES: [&str; 7] =
    ["relaysim", "relaysim-core", "relaysim-format", "relaysim-guard", "relaysim-tokio", "tokio", "tokio-real"];

/// A call site in a backtrace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SourceFrame {
    /// The name of the calling function.
    pub function: String,
    /// The call site, as `file:line`.
    pub location: String,
    /// Whether the file belongs to the user's workspace or one of its path dependencies.
    pub is_user_code: bool,
}

/// Returns the frames that have line information, innermost first and including inlined calls.
pub fn resolve_backtrace(build_path: &Path, addresses: &[u64]) -> Vec<SourceFrame> {
    let mut resolved = Vec::new();
    let Some(Ok(loader)) = (!addresses.is_empty()).then(|| Loader::new(build_path)) else { return resolved };
    for mut frames in addresses.iter().filter_map(|&address| loader.find_frames(address).ok()) {
        while let Ok(Some(frame)) = frames.next() {
            let Some((file, line)) = frame.location.and_then(|location| location.file.zip(location.line)) else {
                continue;
            };
            let function = frame.function.and_then(|name| Some(name.demangle().ok()?.into_owned()));
            resolved.push(SourceFrame {
                function: function.unwrap_or_else(|| "<unknown>".into()),
                location: format!("{file}:{line}"),
                is_user_code: is_user_file(file),
            });
        }
    }
    resolved
}

/// Sets a missing location of `failure` to the innermost frame in the user's code.
pub(crate) fn resolve_location(build_path: &Path, failure: &mut Failure) {
    if failure.location.is_none() {
        let mut frames = resolve_backtrace(build_path, &failure.backtrace).into_iter();
        failure.location = frames.find(|frame| frame.is_user_code).map(|frame| frame.location);
    }
}

fn is_user_file(file: &str) -> bool {
    !EXTERNAL_PATH_MARKERS.iter().any(|marker| file.contains(marker))
        && !SIMULATOR_PACKAGES.iter().any(|package| file.contains(&format!("/{package}/src/")))
}
