//! Lists the names that a build can pass to `reach_marker`, so that a run can reject a trigger that can never fire.
//!
//! The list is a superset: an argument whose value is not evident from the source becomes the pattern `*`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use cargo_metadata::{Artifact, Metadata};
use proc_macro2::{Delimiter, TokenStream, TokenTree};

const SECTION_NAME: &str = ".relaysim_markers";
const FUNCTION_NAME: &str = "reach_marker";
const ANY_NAME: &str = "*";

/// Writes the patterns, a zero byte and the literals into the executable at `path`, which is one of `artifacts`.
///
/// `root` is the working directory of the compiler. If a source cannot be read, the table accepts every name.
pub(crate) fn write_marker_table(path: &Path, artifacts: &[Artifact], root: &Path) -> io::Result<()> {
    let is_linked = |artifact: &&Artifact| artifact.executable.as_ref().is_none_or(|executable| executable == path);
    let sources = read_sources(artifacts.iter().filter(is_linked), root).ok();
    let patterns = sources.as_deref().and_then(list_patterns).unwrap_or_else(|| [ANY_NAME.to_owned()].into());
    let literals = crate::source_literals::list_literals(&sources.unwrap_or_default());
    let table = [serde_json::to_vec(&patterns)?, serde_json::to_vec(&literals)?].join(&0);
    crate::filesystem::write_section(path, &fs::read(path)?, SECTION_NAME, table)
}

/// Whether `artifact` can call `reach_marker`, directly or through a re-export in one of `user_packages`.
pub(crate) fn can_reach_markers(artifact: &Artifact, graph: &Metadata, user_packages: &BTreeSet<&str>) -> bool {
    !artifact.target.is_custom_build()
        && graph.packages.iter().filter(|package| package.id == artifact.package_id).any(|package| {
            user_packages.contains(package.name.as_str())
                || package.dependencies.iter().any(|dependency| dependency.name == "relaysim")
        })
}

fn read_sources<'a>(artifacts: impl Iterator<Item = &'a Artifact>, root: &Path) -> io::Result<Vec<String>> {
    let mut sources = Vec::new();
    for artifact in artifacts {
        let dep_info = fs::read_to_string(get_dep_info_path(artifact).ok_or(io::ErrorKind::NotFound)?)?;
        // rustc writes an empty make rule for each input file.
        for name in dep_info.lines().filter_map(|line| line.strip_suffix(".rs:")) {
            sources.push(fs::read_to_string(root.join(name.replace("\\ ", " ") + ".rs"))?);
        }
    }
    Ok(sources)
}

fn get_dep_info_path(artifact: &Artifact) -> Option<PathBuf> {
    let path = artifact.filenames.iter().find(|path| path.parent().is_some_and(|parent| parent.ends_with("deps")))?;
    let stem = path.file_stem()?.strip_prefix(if artifact.executable.is_some() { "" } else { "lib" })?;
    Some(path.with_file_name(format!("{stem}.d")).into())
}

/// Returns `None` if any name is possible.
fn list_patterns(sources: &[String]) -> Option<BTreeSet<String>> {
    let mut calls = Calls::default();
    for source in sources.iter().filter(|source| source.contains(FUNCTION_NAME)) {
        calls.scan_tokens(source.parse().ok()?, false)?;
    }
    for name in calls.constant_names {
        let mut values = Vec::new();
        for source in sources.iter().filter(|source| source.contains(&name)) {
            collect_constant_values(source.parse().ok()?, &name, &mut values)?;
        }
        values.first()?;
        calls.patterns.extend(values);
    }
    Some(calls.patterns)
}

/// The arguments of the calls of `reach_marker`.
#[derive(Default)]
struct Calls {
    patterns: BTreeSet<String>,
    constant_names: BTreeSet<String>,
}

impl Calls {
    /// Returns `None` for an unknown argument, and if the function is renamed or used as a value.
    fn scan_tokens(&mut self, stream: TokenStream, is_use_tree: bool) -> Option<()> {
        let tokens = Vec::from_iter(stream);
        let mut is_import = is_use_tree;
        for (index, token) in tokens.iter().enumerate() {
            match (token, tokens.get(index + 1)) {
                (TokenTree::Group(group), _) => self.scan_tokens(group.stream(), is_import)?,
                // `use<'a>` is a bound.
                (TokenTree::Punct(punctuation), _) => is_import &= !matches!(punctuation.as_char(), ';' | '<'),
                (TokenTree::Ident(name), _) if name != FUNCTION_NAME => is_import |= name == "use",
                (TokenTree::Ident(_), Some(TokenTree::Group(group))) if group.delimiter() == Delimiter::Parenthesis => {
                    self.add_argument(group.stream())?;
                }
                (TokenTree::Ident(_), next) if !is_import || matches!(next, Some(TokenTree::Ident(_))) => return None,
                _ => {}
            }
        }
        Some(())
    }

    fn add_argument(&mut self, arguments: TokenStream) -> Option<()> {
        let argument = Vec::from_iter(arguments.into_iter().filter(|token| !is_punctuation(token, "&,")));
        match argument.as_slice() {
            [literal @ TokenTree::Literal(_)] => self.patterns.insert(parse_string(literal)?),
            [TokenTree::Ident(name), _, TokenTree::Group(group)] if name == "format" => {
                let template = parse_string(&group.stream().into_iter().next()?)?;
                self.patterns.insert(template.split(['{', '}']).next()?.to_owned() + ANY_NAME)
            }
            [path @ .., TokenTree::Ident(name)]
                if path.iter().all(|token| matches!(token, TokenTree::Ident(_)) || is_punctuation(token, ":"))
                    && !name.to_string().contains(char::is_lowercase) =>
            {
                self.constant_names.insert(name.to_string())
            }
            _ => return None,
        };
        Some(())
    }
}

/// Appends the value of each `NAME: type = "value";`. Returns `None` if `name` is also an alias or has another value.
fn collect_constant_values(stream: TokenStream, name: &str, values: &mut Vec<String>) -> Option<()> {
    let tokens = Vec::from_iter(stream);
    for index in 0..tokens.len() {
        match &tokens[index..] {
            [TokenTree::Group(group), ..] => collect_constant_values(group.stream(), name, values)?,
            [TokenTree::Ident(keyword), TokenTree::Ident(item), rest @ ..]
                if item == name && ["as", "const", "let", "mut", "static"].iter().any(|text| keyword == text) =>
            {
                match rest.split(|token| is_punctuation(token, ";")).next()? {
                    [.., equals, value] if is_punctuation(equals, "=") && keyword != "mut" => {
                        values.push(parse_string(value)?);
                    }
                    _ => return None,
                }
            }
            _ => {}
        }
    }
    Some(())
}

pub(crate) fn is_punctuation(token: &TokenTree, characters: &str) -> bool {
    matches!(token, TokenTree::Punct(punctuation) if characters.contains(punctuation.as_char()))
}

pub(crate) fn parse_string(token: &TokenTree) -> Option<String> {
    syn::parse2::<syn::LitStr>(token.clone().into()).ok().map(|literal| literal.value())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn literals_constants_and_templates_become_patterns() {
        let sources = [
            r##"use relaysim::{Sim, reach_marker};
            use relaysim::reach_marker;
            // reach_marker("comment");
            fn run() -> impl Sized + use<> {
                Trigger::marker("trigger");
                select! { _ = ready => relaysim::reach_marker("tab\t",) }
                reach_marker(r#"raw"#);
                reach_marker(&format!("shard {index} moved"));
                reach_marker(names::STARTED);
            }"##,
            r#"pub const STARTED: &'static str = "started"; const OTHER: &str = "other";"#,
        ];
        let patterns = list_patterns(&sources.map(String::from)).unwrap();
        assert_eq!(Vec::from_iter(patterns), ["raw", "shard *", "started", "tab\t"]);
    }

    #[test]
    fn unknown_argument_allows_every_name() {
        for source in [
            "fn mark(name: &str) { reach_marker(name) }",
            "macro_rules! mark { ($name:expr) => { reach_marker($name) } }",
            "reach_marker(\"a\".trim());",
            "use relaysim::reach_marker as mark;",
            "use std::io; NAMES.map(reach_marker);",
            "fn get() -> impl Fn(&str) + use<> { reach_marker }",
            "reach_marker(dependency::NAME);",
            "const NAME: &str = concat!(\"a\", \"b\"); reach_marker(NAME);",
            "const NAME: &str = \"a\"; mod inner { use OTHER as NAME; } reach_marker(NAME);",
        ] {
            assert_eq!(list_patterns(&[source.to_owned()]), None, "{source}");
        }
    }
}
