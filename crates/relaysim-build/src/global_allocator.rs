//! Disables the `#[global_allocator]` of a member or of a program's package in the mirror, because a run needs the guard's allocator.
//!
//! A wrapper of `System`, such as one that counts, is registered with the guard instead, which calls it. So is a wrapper
//! of an allocator that `probe/source_edits.rs` redirects to `System`.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use cargo_metadata::Metadata;
use syn::spanned::Spanned;
use syn::visit::Visit;

use crate::error::BuildError;
use crate::mirror::Mirror;
use crate::package::list_source_files;
use crate::{filesystem, iteration_counts};

const ATTRIBUTE: &str = "global_allocator";
/// It has the length of [`ATTRIBUTE`], so source locations are unchanged.
const REPLACEMENT: &str = "allow(dead_code)";
/// The variable names the original directory, whose files keep their allocator.
const INCLUSION: &str = r#"include!(concat!(env!("CARGO_MANIFEST_DIR")"#;
const MIRRORED_INCLUSION: &str = r#"include!(concat!(env!("RELAYSIM_MIRROR_DIRECTORY"), env!("CARGO_MANIFEST_DIR")"#;
const IMPL_PREFIX: &str = "GlobalAlloc for ";
/// The types that get their memory from the guard's `malloc`.
const INNER_TYPES: [&str; 4] = ["System", "Jemalloc", "MiMalloc", "SnMalloc"];
const INNER_CRATES: [&str; 4] = ["tikv_jemallocator", "jemallocator", "mimalloc", "snmalloc_rs"];

/// Applies [`rewrite_files`] to the members.
pub(crate) fn rewrite_sources(mirror: &Mirror, workspace: &Metadata, copy_directory: &Path) -> Result<(), BuildError> {
    let paths = BTreeSet::from_iter(workspace.packages.iter().flat_map(list_source_files));
    rewrite_files(mirror, &paths, workspace.workspace_root.as_std_path(), copy_directory)
}

/// Replaces the files among `paths` that declare an allocator, or all if [iterations](iteration_counts) are counted,
/// with rewritten copies in `copy_directory`.
///
/// A copy changes only between builds, and has the time of that change. With the original's time, a file that is saved
/// during a build would appear older than the artifact. For the same reason, a file that had a copy keeps having one.
pub(crate) fn rewrite_files(
    mirror: &Mirror,
    paths: &BTreeSet<PathBuf>,
    workspace_root: &Path,
    copy_directory: &Path,
) -> Result<(), BuildError> {
    // The compiler reports a source file that is unreadable.
    let sources = Vec::from_iter(paths.iter().filter_map(|path| Some((path, fs::read_to_string(path).ok()?))));
    let wrapper_sources = sources.iter().map(|(_, source)| source.as_str());
    let wrapper_sources =
        Vec::from_iter(wrapper_sources.filter(|source| source.contains(IMPL_PREFIX) && names_inner_type(source)));
    let mut copies = Vec::new();
    let has_allocator = sources.iter().any(|(_, source)| source.contains(ATTRIBUTE));
    let counts_iterations = sources.iter().any(|(_, source)| source.contains(iteration_counts::METHOD_NAME));
    for (path, source) in &sources {
        let copy_path = copy_directory.join(filesystem::hash_to_file_name(path));
        if counts_iterations && !source.is_empty()
            || source.contains(ATTRIBUTE)
            || has_allocator && source.contains(INCLUSION)
            || copy_path.exists()
        {
            let registered_source = register_wrappers(source, &wrapper_sources);
            let rewritten_source = rewrite_source(&registered_source);
            if rewritten_source != *source && registered_source == *source {
                let path = path.strip_prefix(workspace_root).unwrap_or(path).display();
                let _ = writeln!(
                    io::stderr(),
                    "note: runs use relaysim's allocator instead of the #[{ATTRIBUTE}] in {path}"
                );
            }
            let rewritten_source = if counts_iterations {
                iteration_counts::add_iteration_counts(&rewritten_source)
            } else {
                rewritten_source
            };
            filesystem::write_if_changed(&copy_path, &rewritten_source.replace(INCLUSION, MIRRORED_INCLUSION))?;
            copies.push((path, copy_path));
        }
    }
    if copies.is_empty() {
        return Ok(());
    }
    // The kernel resolves `#[path = "../src/main.rs"]` from the target of a directory symlink, outside the mirror.
    let directories = BTreeSet::from_iter(paths.iter().filter_map(|path| path.parent()));
    directories.iter().try_for_each(|directory| mirror.expand_directory(directory))?;
    copies.iter().try_for_each(|(original, copy_path)| mirror.replace_file(original, copy_path))
}

#[derive(Default)]
struct StaticItems<'a>(Vec<&'a syn::ItemStatic>);

impl<'a> Visit<'a> for StaticItems<'a> {
    fn visit_item_static(&mut self, item: &'a syn::ItemStatic) {
        self.0.extend(matches!(item.mutability, syn::StaticMutability::None).then_some(item));
    }
}

/// Adds a registration to each allocator in `source` whose type has one of [`INNER_TYPES`] as an argument, or is implemented in one of
/// `wrapper_sources`. Any other could take memory from the kernel, or read the real machine.
fn register_wrappers(source: &str, wrapper_sources: &[&str]) -> String {
    let (mut items, mut output) = (StaticItems::default(), source.to_owned());
    let Ok(file) = syn::parse_str(source) else { return output };
    items.visit_file(&file);
    for item in items.0.into_iter().rev() {
        let mut attributes = item.attrs.iter().map(|attribute| &source[attribute.span().byte_range()]);
        let type_text = &source[item.ty.span().byte_range()];
        let implements_wrapper = |source: &str, path: &str, terminator: char| {
            let header = format!("{IMPL_PREFIX}{}{terminator}", path.rsplit("::").next().unwrap_or_default());
            source.contains(&header) && names_inner_type(source) && !names_other_allocator(source)
        };
        let is_wrapper = match type_text.split_once('<') {
            // Only the file of the static shows what an alias among the arguments stands for.
            Some((path, arguments)) => {
                arguments.contains("System") || names_inner_type(arguments) || implements_wrapper(source, path, '<')
            }
            None => wrapper_sources.iter().any(|source| implements_wrapper(source, type_text, ' ')),
        };
        if is_wrapper && attributes.any(|attribute| rewrite_source(attribute) != attribute) {
            let range = item.expr.span().byte_range();
            let registration = format!("#[cfg(relaysim)] ::std::__relaysim_register_allocator!({});", item.ident);
            output.insert_str(range.end, " }");
            output
                .insert_str(range.start, &format!("{{ #[allow(unexpected_cfgs)] const _: () = {{ {registration} }}; "));
        }
    }
    output
}

fn list_identifiers(source: &str) -> impl Iterator<Item = &str> {
    let lines = source.lines().filter(|line| !line.trim_start().starts_with("//"));
    // The text between quotation marks, such as the name of a feature, is omitted.
    let parts = lines.flat_map(|line| line.split('"').step_by(2));
    parts.flat_map(|part| part.split(|character: char| !character.is_alphanumeric() && character != '_'))
}

fn names_inner_type(source: &str) -> bool {
    let is_alias = |name: &str| name.contains("System") && name.contains("Alloc");
    list_identifiers(source).any(|name| INNER_TYPES.contains(&name) || is_alias(name))
}

/// Whether `source` may use an allocator that is not redirected, or pass a block to the C library of one that is.
fn names_other_allocator(source: &str) -> bool {
    let is_allowed = |name: &str| {
        let is_redirected =
            INNER_TYPES.contains(&name) || INNER_CRATES.contains(&name) || name.ends_with("jemalloc_ctl");
        is_redirected && !source.contains("usable_size")
    };
    list_identifiers(source).any(|name| name.to_lowercase().contains("malloc") && !is_allowed(name))
}

fn rewrite_source(source: &str) -> String {
    let rewrite_line = |line: &str| match line.trim() {
        code if code.starts_with(&format!("#[{ATTRIBUTE}]")) => line.replacen(ATTRIBUTE, REPLACEMENT, 1),
        code if code.starts_with("#[cfg_attr(") => {
            line.replace(&format!(" {ATTRIBUTE})]"), &format!(" {REPLACEMENT})]"))
        }
        _ => line.to_owned(),
    };
    source.split_inclusive('\n').map(rewrite_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_wrappers_of_redirected_allocators_are_registered() {
        let wrapper_sources = [
            "impl GlobalAlloc for Counter { System }",
            "impl GlobalAlloc for Selector { System; #[cfg(feature = \"jemalloc\")] tikv_jemallocator::Jemalloc }",
            "impl GlobalAlloc for Other { System; TCMalloc }",
            "impl GlobalAlloc for Sized { Jemalloc; usable_size }",
            "impl GlobalAlloc for Arena { SystemTime }",
        ];
        let is_registered = |type_text: &&str| {
            let source = format!("#[global_allocator]\nstatic A: {type_text} = create();");
            register_wrappers(&source, &wrapper_sources) != source
        };
        let registered_types = ["memory::Counter", "Cap<System>", "Cap<SystemAllocator>", "Cap<Jemalloc>", "Selector"];
        let types = registered_types.into_iter().chain([
            "Cap<TCMalloc>",
            "Other",
            "Sized",
            "System",
            "MiMalloc",
            "Count",
            "Arena",
        ]);
        assert_eq!(Vec::from_iter(types.filter(is_registered)), registered_types);
    }

    #[test]
    fn wrapper_of_an_alias_in_its_own_file_is_registered() {
        let source = "use System as Inner; unsafe impl<A> GlobalAlloc for Counter<A> {}
            #[global_allocator]\nstatic A: Counter<Inner> = create();";
        assert_ne!(register_wrappers(source, &[]), source);
    }

    #[test]
    fn only_attributes_are_rewritten() {
        let source = "  #[global_allocator]\r\n#[cfg_attr(unix, global_allocator)]\nlet global_allocator = 1;";
        let expected = "  #[allow(dead_code)]\r\n#[cfg_attr(unix, allow(dead_code))]\nlet global_allocator = 1;";
        assert_eq!(rewrite_source(source), expected);
    }
}
