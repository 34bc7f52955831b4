//! Lists the statics of a linked test executable in its own reserved section, so that a run parses no symbol table.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::Path;

use object::{Object, ObjectSection, ObjectSymbol, SymbolKind};
use relaysim_format::StaticSymbol;

const SECTION_NAME: &str = ".relaysim_statics";
const ANCHOR_NAME: &str = "relaysim::harness::statics::THREAD_LOCAL_ANCHOR";
/// The simulator depends on the variables of these crates, so they are always shared.
const RUNTIME_CRATES: [&str; 10] = [
    "alloc",
    "core",
    "relaysim",
    "relaysim_core",
    "relaysim_guard",
    "std",
    "std_detect",
    "test",
    "tokio",
    "tokio_real",
];
/// A variable prefix, and the only function that sets those variables. Its name occurs in the symbols or, if it was
/// inlined, in the debug information. Without it the variables are omitted, so that the run does not compare them.
const SINGLETON_SETTERS: [(&str, &str); 2] = [("log::", "set_logger"), ("tracing_core::", "set_global_default")];
/// Macros of `tracing` and `inventory` define these in the calling crate. They are nodes of process-wide lists.
const MACRO_VARIABLE_SUFFIXES: [&str; 3] = ["::__CALLSITE", "::CALLSITE", "::__INVENTORY"];

/// Writes the table into the executable at `path`, unless it is already there.
pub(crate) fn write_static_table(path: &Path, user_crates: &BTreeSet<String>) -> io::Result<()> {
    let bytes = fs::read(path)?;
    let file = object::File::parse(&*bytes).map_err(io::Error::other)?;
    let mut symbols = list_symbols(&file, user_crates)
        .ok_or_else(|| io::Error::other("the executable has no symbol table; do not strip it"))?;
    for (prefix, setter_name) in SINGLETON_SETTERS {
        if memchr::memmem::find(&bytes, setter_name.as_bytes()).is_none() {
            symbols.retain(|symbol| !symbol.name.starts_with(prefix));
        }
    }
    crate::filesystem::write_section(path, &bytes, SECTION_NAME, serde_json::to_vec(&symbols)?)
}

fn list_symbols(file: &object::File<'_>, user_crates: &BTreeSet<String>) -> Option<Vec<StaticSymbol>> {
    let mut symbols: Vec<_> = file.symbols().filter_map(|symbol| read_symbol(file, &symbol, user_crates)).collect();
    let anchor_address = symbols.iter().find(|symbol| symbol.name == ANCHOR_NAME)?.address;
    symbols.retain(|symbol| !is_always_shared(&symbol.name));
    for symbol in symbols.iter_mut().filter(|symbol| symbol.is_thread_local) {
        symbol.address = symbol.address.wrapping_sub(anchor_address);
    }
    symbols.sort_by_key(|symbol| (symbol.is_thread_local, symbol.address));
    symbols.dedup_by_key(|symbol| (symbol.is_thread_local, symbol.address));
    Some(symbols)
}

/// Returns `None` unless `symbol` is a writable Rust variable.
fn read_symbol(
    file: &object::File<'_>,
    symbol: &object::Symbol<'_, '_>,
    user_crates: &BTreeSet<String>,
) -> Option<StaticSymbol> {
    if !matches!(symbol.kind(), SymbolKind::Data | SymbolKind::Tls) || symbol.size() == 0 {
        return None;
    }
    let section = file.section_by_index(symbol.section_index()?).ok()?;
    let (address, size) = (symbol.address(), symbol.size());
    let initial_bytes = match section.name().ok()? {
        ".bss" | ".tbss" => &vec![0; size as usize],
        ".data" => section.data_range(address, size).ok()??,
        // The address is an offset in the thread-local segment, which starts with this section.
        ".tdata" => section.data_range(section.address() + address, size).ok()??,
        _ => return None,
    };
    let name = simplify_name(&format!("{:#}", rustc_demangle::try_demangle(symbol.name().ok()?).ok()?));
    Some(StaticSymbol {
        address,
        size,
        initial_hash: xxhash_rust::xxh3::xxh3_64(initial_bytes),
        is_thread_local: symbol.kind() == SymbolKind::Tls,
        is_user_defined: user_crates.contains(get_crate_name(&name)),
        name,
    })
}

/// Removes what the optimizer, trait implementations, closures, `thread_local!` and `lazy_static!` add to a path.
fn simplify_name(demangled_name: &str) -> String {
    let name = demangled_name.split('.').next().unwrap_or_default();
    let name = match name.strip_prefix('<').and_then(|name| name.rsplit_once(">::")) {
        Some((implementation, item)) => format!("{}::{item}", implementation.split(" as ").next().unwrap_or_default()),
        None => name.to_owned(),
    };
    let segments: Vec<_> = name.split("::").filter(|segment| !segment.starts_with('{')).collect();
    let name = segments.join("::");
    name.trim_end_matches("::__RUST_STD_INTERNAL_VAL").trim_end_matches("::deref::__stability::LAZY").to_owned()
}

fn get_crate_name(name: &str) -> &str {
    name.split("::").next().unwrap_or_default()
}

fn is_always_shared(name: &str) -> bool {
    // The harness's subscriber depends on the variables of `tracing_core`, except for the global default.
    let is_subscriber_state = get_crate_name(name) == "tracing_core" && !name.contains("::dispatcher::GLOBAL_");
    is_subscriber_state
        || RUNTIME_CRATES.contains(&get_crate_name(name))
        || MACRO_VARIABLE_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_paths_as_written_in_source() {
        for (demangled_name, expected) in [
            ("relay::TABLE.0", "relay::TABLE"),
            ("relay::run::{{closure}}::COUNT", "relay::run::COUNT"),
            ("relay::CACHE::{{constant}}::{{closure}}::__RUST_STD_INTERNAL_VAL", "relay::CACHE"),
            ("relay::CACHE::{K#0}::{closure#1}::__RUST_STD_INTERNAL_VAL", "relay::CACHE"),
            ("<relay::TABLE as core::ops::deref::Deref>::deref::__stability::LAZY", "relay::TABLE"),
            ("<relay::Id as core::default::Default>::default::NEXT", "relay::Id::default::NEXT"),
            ("<relay::Id>::new::NEXT", "relay::Id::new::NEXT"),
        ] {
            assert_eq!(simplify_name(demangled_name), expected);
        }
    }
}
