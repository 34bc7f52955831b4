//! Disables a workspace's `#[global_allocator]` in the mirror, because a run needs the guard's allocator.

use std::fs;
use std::path::Path;

use cargo_metadata::Metadata;

use crate::error::{BuildError, IoContext};
use crate::filesystem;
use crate::mirror::Mirror;
use crate::workspace::list_source_files;

const ATTRIBUTE: &str = "global_allocator";
/// It has the length of [`ATTRIBUTE`], so source locations are unchanged.
const REPLACEMENT: &str = "allow(dead_code)";

/// Rewrites the source files of each member.
pub(crate) fn disable_global_allocators(mirror: &Mirror, workspace: &Metadata) -> Result<(), BuildError> {
    for path in workspace.packages.iter().flat_map(list_source_files) {
        // The compiler reports a source file that is unreadable.
        let source = fs::read_to_string(&path).unwrap_or_default();
        if source.contains(ATTRIBUTE) {
            replace_file(mirror, &path, &rewrite_source(&source))?;
        }
    }
    Ok(())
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

/// Replaces each symlink on the way to the mirror of `original`, so that the write cannot reach the user's file.
fn replace_file(mirror: &Mirror, original: &Path, contents: &str) -> Result<(), BuildError> {
    for path in Vec::from_iter(original.ancestors()).into_iter().rev() {
        let destination = mirror.map_path(path);
        if destination.is_symlink() {
            fs::remove_file(&destination).with_path("remove", &destination)?;
            if path != original {
                fs::create_dir(&destination).with_path("create", &destination)?;
                filesystem::link_missing_entries(path, &destination, |_| true)?;
            }
        }
    }
    fs::write(mirror.map_path(original), contents).with_path("write the mirror of", original)?;
    original.ancestors().try_for_each(|path| filesystem::copy_modification_time(path, &mirror.map_path(path)))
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
