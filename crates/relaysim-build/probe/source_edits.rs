//! Compiles a dependency of a simulation from a copy in which some files are edited.

use std::ffi::OsString;
use std::path::Path;
use std::{env, fs, io};

use crate::lock_edits::{LOCK_API_FILES, add_lock_points, track_callers};
use crate::{find_joined_value, find_output_path};

/// A stand-in for the address `%`, which differs between the kinds of build.
const CONSTANT: &str = "{ let _ = %; 0x9e37_79b9_7f4a_7c15 }";
/// The package, the file, the patterns, and their replacement, in which `%` is the pattern.
const SEED_EDITS: [(&str, &str, &[&str], &str); 8] = [
    // All processes share these seeds, so they must not come from the one that uses them first.
    (
        "ahash",
        "random_state.rs",
        &["getrandom::fill(&mut result)", "getrandom::getrandom(&mut result)"],
        "{ unsafe extern \"C\" { fn relaysim_fill_run_entropy(bytes: &mut [u8; 64]); } \
         unsafe { relaysim_fill_run_entropy(&mut result) }; Ok::<(), ()>(()) }",
    ),
    (
        "ahash",
        "random_state.rs",
        &["&PI as *const _ as usize", "&PI_U64X4 as *const _ as usize", "self as *const _ as usize"],
        CONSTANT,
    ),
    // The packet filters of different senders share the counter, but not a thread.
    (
        "ahash",
        "random_state.rs",
        &["self.counter.fetch_add(stack, Ordering::Relaxed)"],
        "{ extern crate std; let _ = (stack, &self.counter, Ordering::Relaxed); \
         std::hash::BuildHasher::hash_one(&std::collections::hash_map::RandomState::new(), 0) as usize }",
    ),
    // Version 1 has no other source of entropy than the clock and the thread ID, which are equal on all hosts.
    (
        "fastrand",
        "lib.rs",
        &["Instant::now().hash("],
        "std::hash::BuildHasher::build_hasher(&std::collections::hash_map::RandomState::new()).finish().hash(",
    ),
    (
        "foldhash",
        "seed.rs",
        &[
            "core::ptr::addr_of!(per_hasher_seed) as u64",
            "stack_ptr as usize as u64",
            "func_ptr as usize as u64",
            "static_ptr as usize as u64",
            "box_ptr as usize as u64",
        ],
        CONSTANT,
    ),
    // Without the feature `std`, as in hashbrown, this state is a static, which the filters of different senders share.
    (
        "foldhash",
        "seed.rs",
        &["static PER_HASHER_NONDETERMINISM: AtomicUsize = AtomicUsize::new(0);"],
        "extern crate std; \
         std::thread_local! { static PER_HASHER_NONDETERMINISM: AtomicUsize = const { AtomicUsize::new(0) } } \
         let state = PER_HASHER_NONDETERMINISM.with(AtomicUsize::as_ptr);",
    ),
    ("foldhash", "seed.rs", &["PER_HASHER_NONDETERMINISM.load(Ordering::Relaxed)"], "unsafe { *state }"),
    (
        "foldhash",
        "seed.rs",
        &["PER_HASHER_NONDETERMINISM.store(per_hasher_seed as usize, Ordering::Relaxed)"],
        "let _ = Ordering::Relaxed; unsafe { *state = per_hasher_seed as usize }",
    ),
];

/// Packages whose allocator would take its memory from outside the guard's heap, and its type.
const ALLOCATORS: [(&str, &str); 4] = [
    ("jemallocator", "Jemalloc"),
    ("tikv-jemallocator", "Jemalloc"),
    ("mimalloc", "MiMalloc"),
    ("snmalloc-rs", "SnMalloc"),
];
/// Precedes the original body of the implementation `%`, which it disables. It adds no line, and no `use`, whose path
/// would start at the crate's root in the 2015 edition. Inlining keeps the C library and its constructor unlinked.
const FORWARDING_IMPLEMENTATION: &str = "const _: () = { extern crate std; type Layout = std::alloc::Layout; \
    const SYSTEM: std::alloc::System = std::alloc::System; % \
    #[inline] unsafe fn alloc(&self, layout: Layout) -> *mut u8 { unsafe { SYSTEM.alloc(layout) } } \
    #[inline] unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 { unsafe { SYSTEM.alloc_zeroed(layout) } } \
    #[inline] unsafe fn dealloc(&self, block: *mut u8, layout: Layout) { unsafe { SYSTEM.dealloc(block, layout) } } \
    #[inline] unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 \
    { unsafe { SYSTEM.realloc(block, layout, size) } } } }; #[cfg(any())] %";

/// The expression with which linkme creates a slice.
const SLICE_EXPRESSION: &str = "unsafe { slice::from_raw_parts(start, len) }";
/// The guard sets the variable if a program must not see every entry. Ranges are a start address and a size.
const SELECTING_EXPRESSION: &str = "{ #[unsafe(no_mangle)] static mut relaysim_slice_selector: Option<fn([usize; 2]) -> [usize; 2]> = None; \
    let range = [start as usize, len * core::mem::size_of::<T>()]; \
    let selector = unsafe { core::ptr::read_volatile(core::ptr::addr_of!(relaysim_slice_selector)) }; \
    let [start, size] = selector.map_or(range, |select_range| select_range(range)); \
    unsafe { slice::from_raw_parts(start as *const T, size / core::mem::size_of::<T>().max(1)) } }";

/// Appends the sysroot's suffix to the `libc` crate, makes allocators call `System`, lets the guard select the entries of
/// linkme, adds preemption points to lock_api, and makes the seeds of generators depend only on that of the run.
pub fn edit_crate(arguments: &mut [OsString]) -> io::Result<()> {
    let [package, version] = ["CARGO_PKG_NAME", "CARGO_PKG_VERSION"].map(|name| env::var(name).unwrap_or_default());
    let suffix_path = find_joined_value(arguments, "--sysroot=").map(|path| Path::new(path).join("libc_suffix.rs"));
    // Only a simulation has that sysroot.
    let Some(suffix_path) = suffix_path.filter(|path| path.exists()) else { return Ok(()) };
    if package == "libc" {
        let suffix = fs::read_to_string(suffix_path)?;
        return edit_files(arguments, &["lib.rs"], |source| source + &suffix);
    }
    if package == "linkme" && version.starts_with("0.3.") {
        return edit_files(arguments, &["distributed_slice.rs"], |source| {
            source.replace(SLICE_EXPRESSION, SELECTING_EXPRESSION)
        });
    }
    if let Some((_, type_name)) = ALLOCATORS.iter().find(|allocator| allocator.0 == package) {
        let header = format!("unsafe impl GlobalAlloc for {type_name} {{");
        let replacement = FORWARDING_IMPLEMENTATION.replace('%', &header);
        return edit_files(arguments, &["lib.rs"], |source| source.replace(&header, &replacement));
    }
    if package == "lock_api" && ["0.4.", "0.5."].iter().any(|series| version.starts_with(series)) {
        return edit_files(arguments, &LOCK_API_FILES, add_lock_points);
    }
    if package == "dashmap" {
        return edit_files(arguments, &["lib.rs", "set.rs"], track_callers);
    }
    let edits = SEED_EDITS.iter().filter(|edit| edit.0 == package);
    let Some((_, file_name, ..)) = edits.clone().next() else { return Ok(()) };
    let replacements =
        edits.flat_map(|(_, _, patterns, replacement)| patterns.iter().map(move |pattern| (pattern, replacement)));
    edit_files(arguments, &[file_name], |source| {
        replacements
            .clone()
            .fold(source, |source, (pattern, replacement)| source.replace(pattern, &replacement.replace('%', pattern)))
    })
}

/// Replaces the crate's root in `arguments` by that of a copy, if `edit` changes any of `file_names` beside that root.
fn edit_files(arguments: &mut [OsString], file_names: &[&str], edit: impl Fn(String) -> String) -> io::Result<()> {
    let directory = find_output_path(arguments);
    let root = arguments.iter_mut().find(|argument| Path::new(argument).ends_with("lib.rs"));
    let Some((directory, root)) = directory.zip(root) else { return Ok(()) };
    let (original_directory, mut sources) = (fs::canonicalize(&root)?.with_file_name(""), Vec::new());
    for name in file_names.iter().filter(|name| original_directory.join(name).exists()) {
        let original_source = fs::read_to_string(original_directory.join(name))?;
        sources.extend(Some((name, edit(original_source.clone()))).filter(|(_, source)| *source != original_source));
    }
    if sources.is_empty() {
        return Ok(());
    }
    *root = directory.join("lib.rs").into();
    fs::remove_dir_all(&directory).or_else(|error| if directory.exists() { Err(error) } else { Ok(()) })?;
    fs::create_dir(&directory)?;
    for (name, source) in sources {
        fs::write(directory.join(name), source)?;
        // Cargo would rebuild a crate whose source is newer than the start of its compilation.
        fs::File::open(directory.join(name))?.set_modified(std::time::UNIX_EPOCH)?;
    }
    for entry in fs::read_dir(original_directory)?.flatten().filter(|entry| !directory.join(entry.file_name()).exists())
    {
        std::os::unix::fs::symlink(entry.path(), directory.join(entry.file_name()))?;
    }
    Ok(())
}
