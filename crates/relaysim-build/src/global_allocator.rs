//! Disables a workspace's `#[global_allocator]` in the mirror, because a run needs the guard's allocator.

use std::fs;
use std::path::Path;

use cargo_metadata::Metadata;

use crate::error::{BuildError, IoContext};
use crate::filesystem;
use crate::mirror::Mirror;

const ATTRIBUTE: &str = "global_allocator";
/// It has the length of [`ATTRIBUTE`], so source locations are unchanged.
const REPLACEMENT: &str = "allow(dead_code)";

/// Rewrites the root file of each target, and the files in each member's `src` and `tests` directories.
pub(crate) fn disable_global_allocators(mirror: &Mirror, workspace: &Metadata) -> Result<(), BuildError> {
    for package in &workspace.packages {
        let directory = package.manifest_path.as_std_path().parent().expect("a manifest path has a parent");
        let trees = ["src", "tests"].map(|name| walkdir::WalkDir::new(directory.join(name)).into_iter());
        let entries = trees.into_iter().flat_map(|tree| tree.filter_entry(|entry| entry.file_name() != "target"));
        let sources = entries.flatten().map(walkdir::DirEntry::into_path);
        let roots = package.targets.iter().map(|target| path_clean::clean(&target.src_path));
        for path in sources.chain(roots).filter(|path| path.extension().is_some_and(|extension| extension == "rs")) {
            // The compiler reports a source file that is unreadable.
            let source = fs::read_to_string(&path).unwrap_or_default();
            if source.contains(ATTRIBUTE) {
                replace_file(mirror, &path, &rewrite_source(&source))?;
            }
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
