//! The top-level modules of a crate, its directories among them, must not import each other in a cycle.

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use walkdir::WalkDir;

/// It has tokio's public modules, of which `runtime` and `task` name each other's types.
const EXEMPT_CRATE: &str = "relaysim-tokio";

/// For each top-level module, the names directly below the crate root that its paths use.
type ImportGraph = BTreeMap<String, BTreeSet<String>>;

fn is_word(token: &TokenTree, word: &str) -> bool {
    matches!(token, TokenTree::Ident(identifier) if identifier == word)
}

/// Returns the tokens after a leading `word::`.
fn strip_segment<'a>(tokens: &'a [TokenTree], word: &str) -> Option<&'a [TokenTree]> {
    let [first, TokenTree::Punct(colon), TokenTree::Punct(_), rest @ ..] = tokens else { return None };
    (is_word(first, word) && colon.as_char() == ':').then_some(rest)
}

/// Returns the first segment of a path, or of each path in braces.
fn list_first_segments(token: &TokenTree) -> Vec<String> {
    let TokenTree::Group(group) = token else { return vec![token.to_string()] };
    let tokens = Vec::from_iter(group.stream());
    let paths = tokens.split(|token| matches!(token, TokenTree::Punct(comma) if comma.as_char() == ','));
    paths.filter_map(<[_]>::first).flat_map(list_first_segments).collect()
}

/// Adds the names that paths reach through the crate root, from a module at `depth`. Unit tests are exempt.
fn collect_root_names(stream: TokenStream, depth: usize, names: &mut BTreeSet<String>) {
    let tokens = Vec::from_iter(stream);
    for (index, token) in tokens.iter().enumerate() {
        let relative_path = (0..depth).try_fold(&tokens[index..], |tokens, _| strip_segment(tokens, "super"));
        if let Some([segment, ..]) = strip_segment(&tokens[index..], "crate").or(relative_path) {
            names.extend(list_first_segments(segment));
        }
        if let TokenTree::Group(group) = token {
            let is_module = group.delimiter() == Delimiter::Brace && index >= 2 && is_word(&tokens[index - 2], "mod");
            if !(is_module && is_word(&tokens[index - 1], "tests")) {
                collect_root_names(group.stream(), depth + usize::from(is_module), names);
            }
        }
    }
}

/// Returns the names that the tree of a `use` declaration defines.
fn list_imported_names(tokens: &[TokenTree]) -> Vec<String> {
    let paths = tokens.split(|token| matches!(token, TokenTree::Punct(comma) if comma.as_char() == ','));
    let list_names = |last_token: &TokenTree| match last_token {
        TokenTree::Group(group) => list_imported_names(&Vec::from_iter(group.stream())),
        name => vec![name.to_string()],
    };
    paths.filter_map(<[_]>::last).flat_map(list_names).collect()
}

/// Maps each name that the crate root imports to the first segment of its path.
fn list_reexports(root: TokenStream) -> BTreeMap<String, String> {
    let tokens = Vec::from_iter(root);
    let statements = tokens.split(|token| matches!(token, TokenTree::Punct(semicolon) if semicolon.as_char() == ';'));
    let paths = statements.filter_map(|tokens| tokens.split(|token| is_word(token, "use")).nth(1));
    let paths = paths.map(|path| strip_segment(path, "crate").or(strip_segment(path, "self")).unwrap_or(path));
    paths.flat_map(|path| list_imported_names(path).into_iter().map(|name| (name, path[0].to_string()))).collect()
}

fn read_import_graph(source_directory: &Path) -> ImportGraph {
    let parse_file = |path: &Path| fs::read_to_string(path).unwrap().parse::<TokenStream>().unwrap();
    let reexports = list_reexports(parse_file(&source_directory.join("lib.rs")));
    let mut graph = ImportGraph::new();
    for path in WalkDir::new(source_directory).into_iter().map(|entry| entry.unwrap().into_path()) {
        let relative_path = path.strip_prefix(source_directory).unwrap().to_str().unwrap();
        let Some(module_path) = relative_path.strip_suffix(".rs").filter(|&name| name != "lib") else { continue };
        let segments = Vec::from_iter(module_path.split('/').filter(|&name| name != "mod"));
        let mut names = BTreeSet::new();
        collect_root_names(parse_file(&path), segments.len(), &mut names);
        let modules = names.iter().map(|name| reexports.get(name).unwrap_or(name)).filter(|&name| name != segments[0]);
        graph.entry(segments[0].into()).or_default().extend(modules.cloned());
    }
    graph
}

/// Returns the modules of one cycle in order, or nothing.
fn find_cycle(mut graph: ImportGraph) -> Vec<String> {
    let find_import =
        |graph: &ImportGraph, module: &String| graph[module].iter().find(|&name| graph.contains_key(name)).cloned();
    while let Some(leaf) = graph.keys().find(|module| find_import(&graph, module).is_none()).cloned() {
        graph.remove(&leaf);
    }
    // Each remaining module imports another, so a walk of this length ends inside a cycle.
    let mut walk = std::iter::successors(graph.keys().next().cloned(), |module| find_import(&graph, module));
    let Some(start) = walk.nth(graph.len()) else { return Vec::new() };
    walk.take_while(|module| *module != start).chain([start.clone()]).collect()
}

#[test]
fn no_crate_has_an_import_cycle() {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../crates")).unwrap();
    let (mut import_count, mut cycles) = (0, Vec::new());
    for entry in entries.map(Result::unwrap).filter(|entry| entry.file_name() != EXEMPT_CRATE) {
        let graph = read_import_graph(&entry.path().join("src"));
        import_count += graph.values().flatten().filter(|&module| graph.contains_key(module)).count();
        let cycle = find_cycle(graph);
        cycles.extend((!cycle.is_empty()).then(|| format!("{}: {}", entry.file_name().display(), cycle.join(" -> "))));
    }
    assert_ne!(import_count, 0);
    assert!(cycles.is_empty(), "these modules import each other in a cycle: {cycles:#?}");
}

#[test]
fn each_form_of_path_can_close_a_cycle() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("low")).unwrap();
    fs::write(directory.path().join("lib.rs"), "mod high; mod low; pub use high::{Item, inner::Other as Alias};")
        .unwrap();
    fs::write(directory.path().join("high.rs"), "use crate::low::Item;").unwrap();
    for (source, expected_length) in [
        ("use crate::high::Item;", 2),
        ("use crate::{low::Item, high::{self}};", 2),
        ("use super::super::high;", 2),
        ("use crate::Alias;", 2),
        ("fn check_value() { assert!(crate::high::IS_VALID) }", 2),
        ("use super::high; use crate::low::high;", 0),
        ("mod inner { use super::super::high; }", 0),
        ("/// See [`crate::high`].\n#[cfg(test)] mod tests { use crate::high; }", 0),
    ] {
        fs::write(directory.path().join("low/file.rs"), source).unwrap();
        assert_eq!(find_cycle(read_import_graph(directory.path())).len(), expected_length, "{source}");
    }
}
