//! Resolves code addresses to source locations with the build's DWARF line tables.

use addr2line::Context;
use addr2line::gimli::{DwarfSections, EndianSlice, LittleEndian, SectionId};
use object::{Object, ObjectSection, ReadCache};
use relaysim_format::Failure;
use std::borrow::Cow;
use std::fs::File;
use std::path::Path;

/// Parts of a path that mark the standard library or a dependency from a registry or git.
const EXTERNAL_PATH_MARKERS: [&str; 5] = ["/rustc/", "/rust/deps/", "/rustlib/", "/registry/src/", "/git/checkouts/"];
/// The simulator's packages, which can be path dependencies or vendored.
const SIMULATOR_PACKAGES: [&str; 9] = [
    "relaysim",
    "relaysim-core",
    "relaysim-format",
    "relaysim-guard",
    "relaysim-libc",
    "relaysim-model",
    "relaysim-tokio",
    "tokio",
    "tokio-real",
];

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
    if addresses.is_empty() {
        return Vec::new();
    }
    let Ok(contents) = File::open(build_path).map(ReadCache::new) else { return Vec::new() };
    let Some(sections) = load_sections(&contents) else { return Vec::new() };
    let dwarf = sections.borrow(|section| EndianSlice::new(section, LittleEndian));
    let Ok(context) = Context::from_dwarf(dwarf) else { return Vec::new() };
    addresses.iter().filter_map(|&address| resolve_address(&context, address)).flatten().collect()
}

fn load_sections(contents: &ReadCache<File>) -> Option<DwarfSections<Cow<'_, [u8]>>> {
    let file = object::File::parse(contents).ok()?;
    let load_section = |id: SectionId| {
        file.section_by_name(id.name()).map_or(Ok(Cow::default()), |section| section.uncompressed_data())
    };
    DwarfSections::load(load_section).ok()
}

fn resolve_address(context: &Context<EndianSlice<'_, LittleEndian>>, address: u64) -> Option<Vec<SourceFrame>> {
    // Cargo compiles workspace members by relative path from the workspace root, and panics report such paths too.
    let unit = context.find_dwarf_and_unit(address).skip_all_loads()?;
    let is_workspace_member = unit.name.is_some_and(|name| !name.starts_with(b"/"));
    let workspace_root = unit.comp_dir.filter(|_| is_workspace_member).map(|root| root.to_string_lossy());
    let workspace_root = workspace_root.unwrap_or_default();

    let mut frames = context.find_frames(address).skip_all_loads().ok()?;
    let mut resolved = Vec::new();
    while let Ok(Some(frame)) = frames.next() {
        let Some((file, line)) = frame.location.and_then(|location| location.file.zip(location.line)) else { continue };
        let path = Path::new(file).strip_prefix(&*workspace_root).unwrap_or(file.as_ref());
        let function = frame.function.and_then(|name| Some(name.demangle().ok()?.into_owned()));
        resolved.push(SourceFrame {
            function: function.unwrap_or_else(|| "<unknown>".into()),
            location: format!("{}:{line}", path.display()),
            is_user_code: is_user_file(file) && !is_vendored(path),
        });
    }
    Some(resolved)
}

/// Replaces a location that is missing, or inside a dependency, with the innermost frame in the user's code.
pub(crate) fn resolve_location(build_path: &Path, failure: &mut Failure) {
    if !failure.location.as_deref().is_some_and(|location| is_user_file(location) && !is_vendored(location.as_ref()))
        && let Some(frame) =
            resolve_backtrace(build_path, &failure.backtrace).into_iter().find(|frame| frame.is_user_code)
    {
        failure.location = Some(frame.location);
    }
}

fn is_user_file(file: &str) -> bool {
    // The directory of an unpacked package ends in its version.
    let file = file.replace(concat!("-", env!("CARGO_PKG_VERSION"), "/src/"), "/src/");
    !EXTERNAL_PATH_MARKERS.iter().any(|marker| file.contains(marker))
        && !SIMULATOR_PACKAGES.iter().any(|package| file.contains(&format!("/{package}/src/")))
}

/// Whether `path`, which is relative for a file of the workspace, is in the default directory of `cargo vendor`.
fn is_vendored(path: &Path) -> bool {
    path.starts_with("vendor") || path.is_absolute() && path.iter().any(|name| name == "vendor")
}
