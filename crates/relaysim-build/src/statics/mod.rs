//! Lays out the statics of a test executable, and lists them in a reserved section so that a run parses no symbols.

mod classes;
mod constructors;
mod entry_points;
mod initializers;
mod link_graph;
mod loops;
mod names;
mod relocation;
mod slices;
pub(crate) mod stubs;

pub(crate) use classes::CrateRoles;

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::Path;

use object::{Object, ObjectSection, ObjectSymbol, RelocationFlags, RelocationTarget, SectionKind, SymbolKind};
use relaysim_format::{StaticClass, StaticSymbol, StaticTable};

use crate::BuildError;
use crate::filesystem::{write_if_changed, write_section};
use crate::programs::linked_crates::LinkedCrates;
use crate::resolvers::{RuntimeResolvers, defer_resolvers};
use classes::Classifier;
use link_graph::LinkGraph;
use names::RustName;

const SECTION_NAME: &str = ".relaysim_statics";
const PAGED_SECTION_NAMES: [&str; 2] = [".relaysim_data", ".relaysim_bss"];
const ANCHOR_NAME: &str = "relaysim_guard::isolation::threads::ANCHOR";
/// The simulator uses these libraries too, so their variables are shared.
const C_RUNTIME_FILES: &str = "*/libc.a:* */libm.a:* */libm-*.a:* */libpthread.a:* */libdl.a:* */librt.a:* \
    */libgcc*.a:* */libstdc++.a:* */libprofiler_builtins-*.rlib:* */*crt1.o */crtbegin*.o */crtend*.o";
/// Their C variables are CPU features and lazily initialized constants, to which keys that hosts exchange point.
const CRYPTOGRAPHY_FILES: &str = "*/libaws_lc_*.rlib:* */libboring_sys-*.rlib:* */libring-*.rlib:*";

/// Writes the linker script below `build_directory`, and returns the flags that [`write_static_table`] requires.
pub(crate) fn prepare_rustflags(build_directory: &Path, target_triple: &str) -> Result<[String; 4], BuildError> {
    // The largest page size of the architecture.
    let page_size = if target_triple.starts_with("aarch64") { "65536" } else { "4096" };
    let script = include_str!("layout.ld")
        .replace("PAGE_SIZE", page_size)
        .replace("SHARED_FILES", &format!("{C_RUNTIME_FILES} {CRYPTOGRAPHY_FILES}"));
    // Cargo tracks the flag, but not the contents of the file.
    let path = build_directory.join(format!("statics-{:016x}.ld", xxhash_rust::xxh3::xxh3_64(script.as_bytes())));
    write_if_changed(&path, &script)?;
    Ok([
        format!("-Clink-arg=-T{}", path.display()),
        // Only this scheme distinguishes crates of one name, such as `tests/rustls.rs` and its dependency.
        "-Csymbol-mangling-version=v0".into(),
        "-Cstrip=none".into(),
        "-Cllvm-args=-enable-global-merge=false".into(),
    ])
}

/// Writes the table into the executable at `path`, relocates its statics and defers its resolvers.
///
/// `link_directory` has the linker's inputs.
pub(crate) fn write_static_table(
    path: &Path,
    link_directory: &Path,
    roles: &CrateRoles,
    duplicate_symbols: &BTreeSet<String>,
    programs: &[LinkedCrates],
) -> io::Result<()> {
    let mut bytes = fs::read(path)?;
    let file = object::File::parse(&*bytes).map_err(io::Error::other)?;
    let mut table = read_table(&file, roles)?;
    constructors::assign_constructors(&file, programs, &mut table)?;
    slices::assign_entries(&file, programs, &mut table)?;
    table.ambiguous_functions = crate::programs::duplicate_symbols::locate_functions(&file, duplicate_symbols)?;
    let is_dynamic = file.section_by_name(".interp").is_some();
    if is_dynamic {
        crate::dynamic_linking::describe_libraries(path, &mut table)?;
    }
    for (offset, patch) in
        relocation::relocate_sections(&file, LinkGraph::load_graph(link_directory, &file)?, &mut table)
    {
        bytes[offset..][..patch.len()].copy_from_slice(&patch);
    }
    let resolvers =
        defer_resolvers(&mut bytes, if is_dynamic { RuntimeResolvers::None } else { RuntimeResolvers::ByName })?;
    crate::filesystem::patch_executable(path, 0, &bytes)?;
    table.resolvers.insert(String::new(), resolvers);
    write_section(path, &bytes, SECTION_NAME, serde_json::to_vec(&table)?)
}

fn read_table(file: &object::File<'_>, roles: &CrateRoles) -> io::Result<StaticTable> {
    let paged_sections = Vec::from_iter(PAGED_SECTION_NAMES.iter().filter_map(|name| file.section_by_name(name)));
    let page_size = paged_sections.iter().map(|section| section.align() as usize).min();
    let page_size =
        page_size.ok_or_else(|| io::Error::other("the linker ignored the linker script; use lld or bfd"))?;
    // lld appends the targets of copy relocations to a section, all on one page.
    let paged_ranges = Vec::from_iter(paged_sections.iter().map(|section| {
        section.address() as usize..(section.address() + section.size()) as usize / page_size * page_size
    }));
    let library_addresses = list_library_variables(file).unwrap_or_default();

    let variables = Vec::from_iter(
        (file.symbols())
            .filter(|symbol| matches!(symbol.kind(), SymbolKind::Data | SymbolKind::Tls) && symbol.size() > 0)
            .map(|symbol| (symbol.name().ok().and_then(RustName::parse), symbol)),
    );
    let anchor = variables.iter().find(|(name, _)| name.as_ref().is_some_and(|name| name.path == ANCHOR_NAME));
    let anchor_address =
        anchor.ok_or_else(|| io::Error::other("the executable has no symbol table; do not strip it"))?.1.address();
    let classifier = Classifier::new(roles, variables.iter().filter_map(|(name, _)| name.as_ref()));

    let (mut statics, mut thread_locals) = (Vec::new(), Vec::new());
    for (rust_name, symbol) in variables.iter().filter(|(_, symbol)| is_writable(file, symbol)) {
        let (name, class) = match rust_name {
            Some(name) => (name.path.clone(), classifier.classify_variable(name, symbol.size())),
            None => classes::classify_c_variable(symbol.name().unwrap_or_default()),
        };
        let (Some(class), address, size) = (class, symbol.address() as usize, symbol.size() as usize) else { continue };
        if symbol.kind() == SymbolKind::Tls {
            let address = address.wrapping_sub(anchor_address as usize);
            thread_locals.extend(rust_name.is_some().then_some(StaticSymbol { name, address, size, class }));
        } else if class != StaticClass::C
            || library_addresses.contains(&address)
            || paged_ranges.iter().any(|range| range.contains(&address))
        {
            statics.push(StaticSymbol { name, address, size, class });
        }
    }
    // Of two names for one address, that with a more specific class stays.
    statics.sort_by_key(|symbol| (symbol.address, symbol.class == StaticClass::C));
    statics.dedup_by_key(|symbol| symbol.address);
    let cpu_models =
        variables.iter().filter(|(_, symbol)| matches!(symbol.name(), Ok("__cpu_model" | "__cpu_features2")));
    let cpu_model_ranges =
        cpu_models.map(|(_, symbol)| symbol.address() as usize..(symbol.address() + symbol.size()) as usize).collect();
    Ok(StaticTable {
        page_size,
        paged_ranges,
        statics,
        thread_locals,
        relocatable_sections: Default::default(),
        rust_constructors: constructors::list_rust_constructors(file),
        program_constructors: Default::default(),
        omitted_constructors: Default::default(),
        program_slices: Default::default(),
        slice_selector_address: None,
        ambiguous_functions: Default::default(),
        cpu_model_ranges,
        library_sites: Default::default(),
        resolvers: Default::default(),
    })
}

/// Returns the addresses of the variables that copy relocations move into the executable, except those of the C runtime.
fn list_library_variables(file: &object::File<'_>) -> Option<Vec<usize>> {
    let object::File::Elf64(file) = file else { return None };
    let versions = file.elf_section_table().versions(file.endian(), file.data()).ok()??;
    let copies = file.dynamic_relocations()?.filter(|(_, relocation)| {
        let RelocationTarget::Symbol(index) = relocation.target() else { return false };
        let version = versions.version(versions.version_index(file.endian(), index).into());
        relocation.flags() == RelocationFlags::Elf { r_type: object::elf::R_X86_64_COPY }
            && !matches!(version, Ok(Some(version)) if version.name().starts_with(b"GLIBC"))
    });
    Some(copies.map(|(address, _)| address as usize).collect())
}

fn is_writable(file: &object::File<'_>, symbol: &object::Symbol<'_, '_>) -> bool {
    use SectionKind::{Data, Tls, UninitializedData, UninitializedTls};
    let section = symbol.section_index().and_then(|index| file.section_by_index(index).ok());
    section.is_some_and(|section| {
        matches!(section.kind(), Data | UninitializedData | Tls | UninitializedTls)
            && section.name() != Ok(".relaysim_constants")
    })
}
