//! Resolves code addresses to source locations with the build's DWARF line tables.

mod site_digest;
mod source_frame;

pub use source_frame::SourceFrame;

use crate::source_origin::{SourceOrigin, classify_source, read_source_roots};
use crate::task_digest::compute_task_digest;
use addr2line::Context;
use addr2line::gimli::{DwarfSections, EndianSlice, LittleEndian, SectionId};
use object::{Object, ObjectSection, ReadCache};
use relaysim_format::{Failure, FailureKind, SourceRoots, SourceTable, StackSamples};
use site_digest::{compute_site_digest, find_common_frames};
use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::hash::Hash;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};

const MAX_LINE_DISTANCE_BYTES: u64 = 32;
const MAX_CACHED_BACKTRACE_COUNT: usize = 1024;

/// Returns the frames that have line information, innermost first and including inlined calls.
pub fn resolve_backtrace(build_path: &Path, addresses: &[u64]) -> io::Result<Vec<SourceFrame>> {
    Ok(resolve_addresses(build_path, addresses)?.concat())
}

/// Returns the frames of each address, innermost first.
fn resolve_addresses(build_path: &Path, addresses: &[u64]) -> io::Result<Vec<Vec<SourceFrame>>> {
    if addresses.is_empty() {
        return Ok(Vec::new());
    }
    let contents = ReadCache::new(File::open(build_path)?);
    let sections = load_sections(&contents)?;
    let dwarf = sections.borrow(|section| EndianSlice::new(section, LittleEndian));
    let Ok(context) = Context::from_dwarf(dwarf) else { return Ok(vec![Vec::new(); addresses.len()]) };
    let roots = read_source_roots(build_path)?;
    Ok(addresses
        .iter()
        .map(|&address| resolve_address(&context, roots.as_ref(), address).unwrap_or_default())
        .collect())
}

/// Returns, for each of `samples`, the frames in the user's code that all its backtraces have, outermost first.
fn resolve_samples(build_path: &Path, samples: &[StackSamples], is_hang: bool) -> io::Result<Vec<Vec<SourceFrame>>> {
    let addresses = samples.iter().flat_map(|stack| stack.outer_frames.iter().chain(&stack.inner_addresses));
    let resolved = resolve_addresses(build_path, &Vec::from_iter(addresses.copied()))?;
    let mut resolved = resolved.into_iter().map(|frames| Vec::from_iter(frames.into_iter().rev()));
    Ok(Vec::from_iter(samples.iter().map(|stack| {
        let mut frames = Vec::from_iter(resolved.by_ref().take(stack.outer_frames.len()).flatten());
        let mut inner_frames = find_common_frames(resolved.by_ref().take(stack.inner_addresses.len()));
        inner_frames.retain(|frame| frame.is_user_code);
        // A hang has one address, and the calls that are inlined there are a matter of chance.
        frames.extend(inner_frames.into_iter().take(if is_hang { 1 } else { usize::MAX }));
        frames.retain(|frame| frame.is_user_code);
        frames
    })))
}

fn load_sections(contents: &ReadCache<File>) -> io::Result<DwarfSections<Cow<'_, [u8]>>> {
    let file = object::File::parse(contents).map_err(io::Error::other)?;
    if file.sections().next().is_some() && file.section_by_name(".text").is_none() {
        return Err(io::Error::other("the file is a run image, which has no debug information"));
    }
    DwarfSections::load(|id: SectionId| {
        let data = file.section_by_name(id.name()).map(|section| section.compressed_data()).transpose();
        let data = data.map_err(io::Error::other)?;
        // Unlike a read error, an unknown compression has the same effect in every execution.
        Ok(data.and_then(|data| data.decompress().ok()).unwrap_or_default())
    })
}

fn resolve_address(
    context: &Context<EndianSlice<'_, LittleEndian>>,
    roots: Option<&SourceRoots>,
    address: u64,
) -> Option<Vec<SourceFrame>> {
    // Cargo compiles workspace members by relative path from the workspace root, and panics report such paths too.
    let unit = context.find_dwarf_and_unit(address).skip_all_loads()?;
    let is_workspace_member = unit.name.is_some_and(|name| !name.starts_with(b"/"));
    let workspace_root = unit.comp_dir.filter(|_| is_workspace_member).map(|root| root.to_string_lossy());
    let workspace_root = workspace_root.unwrap_or_default();

    // The optimizer gives some instructions no line, and the watchdog can interrupt one. The next line is the nearest.
    let mut rows = context.find_location_range(address, address.saturating_add(MAX_LINE_DISTANCE_BYTES)).ok()?;
    let address = rows.find(|(.., location)| location.line.is_some()).map_or(address, |(start, ..)| start.max(address));
    let mut frames = context.find_frames(address).skip_all_loads().ok()?;
    let mut resolved = Vec::new();
    while let Ok(Some(frame)) = frames.next() {
        let Some((file, line)) = frame.location.and_then(|location| location.file.zip(location.line)) else { continue };
        // The C files of system libraries have relative paths too.
        let (path, is_user_code) = match classify_source(roots, file.as_ref()) {
            SourceOrigin::User(path) if file.starts_with('/') || file.ends_with(".rs") => (path, true),
            _ => (file.as_ref(), false),
        };
        let path = path.strip_prefix(&*workspace_root).unwrap_or(path);
        let function = frame.function.and_then(|name| Some(name.demangle().ok()?.into_owned()));
        resolved.push(SourceFrame {
            function: function.unwrap_or_else(|| "<unknown>".into()),
            location: format!("{}:{line}", path.display()),
            is_user_code,
            is_dependency: locate_in_dependency(roots, file).is_some(),
        });
    }
    Some(resolved)
}

/// The call sites for each backtrace of one build, so that equal failures parse its DWARF sections once.
/// Clones share the entries.
#[derive(Clone, Debug, Default)]
pub struct LocationCache {
    call_sites: Cache<Vec<u64>, CallSites>,
    stacks: Cache<Vec<StackSamples>, Vec<Vec<SourceFrame>>>,
    image_replacement: Option<ImageReplacement>,
}

#[derive(Clone)]
struct ImageReplacement(Arc<dyn Fn() -> io::Result<()> + Send + Sync>);

impl std::fmt::Debug for ImageReplacement {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ImageReplacement")
    }
}

type Cache<K, V> = Arc<Mutex<HashMap<K, V>>>;

/// Returns the entry of `key`, or else the result of `compute_value`, which it stores unless that is an error.
fn get_or_compute<K: Eq + Hash, V: Clone>(
    cache: &Cache<K, V>,
    key: K,
    compute_value: impl FnOnce() -> io::Result<V>,
) -> io::Result<V> {
    let lock_entries = || cache.lock().expect("no holder of the lock panics");
    if let Some(value) = lock_entries().get(&key) {
        return Ok(value.clone());
    }
    let value = compute_value()?;
    let mut entries = lock_entries();
    if entries.len() < MAX_CACHED_BACKTRACE_COUNT {
        entries.insert(key, value.clone());
    }
    Ok(value)
}

#[derive(Clone, Debug, Default)]
struct CallSites {
    /// The innermost frame in the user's code.
    user_location: Option<String>,
    /// The innermost frame of each dependency between the failure and that frame, innermost first.
    dependency_locations: Vec<String>,
    /// The function of the outermost frame in the user's code, with its generic arguments.
    entry_function: Option<String>,
}

/// Returns `location` relative to the directory of its package, if that is a dependency but no part of the simulator.
fn locate_in_dependency(roots: Option<&SourceRoots>, location: &str) -> Option<String> {
    let SourceOrigin::Dependency(path) = classify_source(roots, location.as_ref()) else { return None };
    // The executor runs every task on a stack of corosensei.
    Some(path.display().to_string()).filter(|path| !path.starts_with("relaysim") && !path.starts_with("corosensei"))
}

/// Replaces a location that is missing, or inside a dependency, with the innermost frame in the user's code.
/// The dependency's location moves to `dependency_location`.
fn move_to_user_location(roots: Option<&SourceRoots>, sites: CallSites, failure: &mut Failure) {
    if let Some(location) = &failure.location
        && let SourceOrigin::Dependency(path) = classify_source(roots, location.as_ref())
    {
        failure.dependency_location = Some(path.display().to_string());
    }
    if failure.kind.is_denied_call() && !failure.backtrace.is_empty() {
        let mut locations = sites.dependency_locations.into_iter();
        failure.dependency_location = locations.next();
        let callers = locations.reduce(|callees, caller| format!("{callees}, called from {caller}"));
        failure.notes.extend(callers.map(|callers| format!("the call came through {callers}")));
    }
    failure.location = sites.user_location.or_else(|| failure.dependency_location.take()).or(failure.location.take());
}

impl LocationCache {
    /// For a file that can be a [run image](crate::write_run_image): `replace_image` makes it the whole build. It is
    /// called before each use of the debug information.
    pub fn with_image_replacement(self, replace_image: impl Fn() -> io::Result<()> + Send + Sync + 'static) -> Self {
        Self { image_replacement: Some(ImageReplacement(Arc::new(replace_image))), ..self }
    }

    fn replace_image(&self, has_addresses: bool) -> io::Result<()> {
        self.image_replacement.as_ref().filter(|_| has_addresses).map_or(Ok(()), |replacement| replacement.0())
    }

    /// Sets the fields that identify the cause of `failure`: its location in the user's code, its fingerprint and its
    /// digests.
    pub(crate) fn identify_failure(&self, build_path: &Path, test: &str, failure: &mut Failure) -> io::Result<()> {
        let (roots, table) =
            (read_source_roots(build_path)?, SourceTable::read_from_build(&mut File::open(build_path)?)?);
        let origin = failure.location.as_ref().map(|location| classify_source(roots.as_ref(), location.as_ref()));
        let mut entry_function = None;
        if !matches!(origin, Some(SourceOrigin::User(_))) {
            let mut sites = self.find_call_sites(build_path, &failure.backtrace)?;
            entry_function = sites.entry_function.take();
            move_to_user_location(roots.as_ref(), sites, failure);
        }
        failure.fingerprint = failure.location.as_ref().and_then(|location| table.find_fingerprint(location));
        failure.task_digest = compute_task_digest(roots.as_ref(), &table, test, entry_function.as_deref(), failure);
        let samples = failure.stack_samples.as_deref().unwrap_or_default();
        let stacks = get_or_compute(&self.stacks, samples.to_vec(), || {
            self.replace_image(!samples.is_empty())?;
            resolve_samples(build_path, samples, failure.kind == FailureKind::Hang)
        })?;
        failure.site_digest = compute_site_digest(roots.as_ref(), &table, test, &stacks, failure);
        if failure.memory_owner.is_some() {
            // Without a task, the allocation was not the owner's. The fingerprint gives the ID that 0.1.1 reported.
            failure.location.take_if(|_| failure.task.is_none());
        } else if failure.kind != FailureKind::Hang {
            locate_stall(&stacks, failure);
        }
        Ok(())
    }

    fn find_call_sites(&self, build_path: &Path, backtrace: &[u64]) -> io::Result<CallSites> {
        get_or_compute(&self.call_sites, backtrace.to_vec(), || {
            self.replace_image(!backtrace.is_empty())?;
            let frames = resolve_backtrace(build_path, backtrace)?;
            let (roots, callees) =
                (read_source_roots(build_path)?, frames.iter().take_while(|frame| !frame.is_user_code));
            let locations = callees.filter_map(|frame| locate_in_dependency(roots.as_ref(), &frame.location));
            let mut packages = HashSet::new();
            let is_new_package = |location: &String| packages.insert(location.split('/').next().map(str::to_owned));
            Ok(CallSites {
                user_location: frames.iter().find(|frame| frame.is_user_code).map(|frame| frame.location.clone()),
                dependency_locations: locations.filter(is_new_package).collect(),
                entry_function: frames.iter().rfind(|frame| frame.is_user_code).map(|frame| frame.function.clone()),
            })
        })
    }
}

/// Adds the lines at which the tasks of a deadlock or timeout wait.
fn locate_stall(stacks: &[Vec<SourceFrame>], failure: &mut Failure) {
    for stack in stacks.iter().filter(|stack| !stack.is_empty()) {
        let mut locations = Vec::from_iter(stack.iter().rev().map(|frame| frame.location.as_str()));
        locations.dedup();
        failure.notes.push(format!("a client's task has stalled at {}", locations.join(", called from ")));
    }
    let last_frame = stacks.iter().flatten().last();
    failure.location = failure.location.take().or(last_frame.map(|frame| frame.location.clone()));
}

#[cfg(test)]
mod tests {
    use super::*;
    use object::ObjectSymbol;

    #[test]
    fn instruction_without_a_line_resolves_to_the_next_line() {
        let build_path = std::env::current_exe().unwrap();
        let contents = ReadCache::new(File::open(&build_path).unwrap());
        let sections = load_sections(&contents).unwrap();
        let context = Context::from_dwarf(sections.borrow(|section| EndianSlice::new(section, LittleEndian))).unwrap();
        // The rows of functions that the linker discarded start at address 0 and overlap.
        let text_address = object::File::parse(&contents).unwrap().section_by_name(".text").unwrap().address();
        let rows = Vec::from_iter(context.find_location_range(text_address, u64::MAX).unwrap().take(10_000));
        let is_gap = |pair: &&[(u64, u64, addr2line::Location<'_>)]| {
            pair[0].2.line.is_none() && pair[1].2.line.is_some() && pair[1].0.wrapping_sub(pair[0].0) < 16
        };
        let pair = rows.windows(2).find(is_gap).unwrap();
        let [frames, expected] = [0, 1].map(|index| resolve_backtrace(&build_path, &[pair[index].0]).unwrap());
        assert!(!frames.is_empty());
        assert_eq!(frames, expected);
    }

    #[test]
    fn unreadable_build_gives_an_error_instead_of_another_cause() {
        let mut failure = Failure::new(relaysim_format::FailureKind::Panic, "");
        failure.location = Some("src/lib.rs:1".into());
        let build_path = std::env::current_exe().unwrap();
        let [readable, unreadable] = [&build_path, &build_path.with_extension("missing")]
            .map(|path| LocationCache::default().identify_failure(path, "test", &mut failure));
        assert!(readable.is_ok() && unreadable.is_err());
    }

    #[test]
    fn cache_retains_resolved_backtraces_but_no_read_error() {
        let build_path = std::env::current_exe().unwrap();
        let missing_path = build_path.with_extension("missing");
        let contents = ReadCache::new(File::open(&build_path).unwrap());
        let file = object::File::parse(&contents).unwrap();
        let backtraces = ["13load_sections17h", "15resolve_address17h"].map(|name| {
            let symbols = file.symbols().filter(|symbol| symbol.name().unwrap().contains(name));
            Vec::from_iter(symbols.map(|symbol| symbol.address()))
        });
        let cache = LocationCache::default();
        let find_locations =
            |path| backtraces.each_ref().map(|backtrace| cache.find_call_sites(path, backtrace).ok()?.user_location);

        assert_eq!(find_locations(&missing_path), [None, None]);
        let locations = find_locations(&build_path);
        assert!(locations.iter().all(|location| location.as_ref().unwrap().contains("src/backtrace/mod.rs:")));
        assert_ne!(locations[0], locations[1]);
        assert_eq!(find_locations(&missing_path), locations);
    }
}
