//! Disables a workspace's `#[global_allocator]` in the mirror, because a run needs the guard's allocator.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::path::Path;

use cargo_metadata::Metadata;

use crate::error::BuildError;
use crate::filesystem;
use crate::mirror::Mirror;
use crate::workspace::list_source_files;

const ATTRIBUTE: &str = "global_allocator";
/// It has the length of [`ATTRIBUTE`], so source locations are unchanged.
const REPLACEMENT: &str = "allow(dead_code)";
/// The variable names the original directory, whose files keep their allocator.
const INCLUSION: &str = r#"include!(concat!(env!("CARGO_MANIFEST_DIR")"#;
const MIRRORED_INCLUSION: &str = r#"include!(concat!(env!("RELAYSIM_MIRROR_DIRECTORY"), env!("CARGO_MANIFEST_DIR")"#;

/// Replaces each member's source files that declare an allocator with rewritten copies in `copy_directory`.
///
/// A copy changes only between builds, and has the time of that change. With the original's time, a file that is saved
/// during a build would appear older than the artifact. For the same reason, a file that had a copy keeps having one.
pub(crate) fn disable_global_allocators(
    mirror: &Mirror,
    workspace: &Metadata,
    copy_directory: &Path,
) -> Result<(), BuildError> {
    let paths = BTreeSet::from_iter(workspace.packages.iter().flat_map(list_source_files));
    let mut copies = Vec::new();
    // The compiler reports a source file that is unreadable.
    let sources = Vec::from_iter(paths.iter().filter_map(|path| Some((path, fs::read_to_string(path).ok()?))));
    let has_allocator = sources.iter().any(|(_, source)| source.contains(ATTRIBUTE));
    for (path, source) in sources {
        let copy_path = copy_directory.join(filesystem::hash_to_file_name(path));
        if source.contains(ATTRIBUTE) || has_allocator && source.contains(INCLUSION) || copy_path.exists() {
            let rewritten_source = rewrite_source(&source);
            if rewritten_source != source {
                let path = path.strip_prefix(&workspace.workspace_root).unwrap_or(path).display();
                let _ = writeln!(
                    io::stderr(),
                    "note: runs use relaysim's allocator instead of the #[{ATTRIBUTE}] in {path}"
                );
            }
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
    fn only_attributes_are_rewritten() {
        let source = "  #[global_allocator]\r\n#[cfg_attr(unix, global_allocator)]\nlet global_allocator = 1;";
        let expected = "  #[allow(dead_code)]\r\n#[cfg_attr(unix, allow(dead_code))]\nlet global_allocator = 1;";
        assert_eq!(rewrite_source(source), expected);
    }
}
