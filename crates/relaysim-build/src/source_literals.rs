//! Lists the string literals that can become a log message or a marker name.
//!
//! It omits set-up code, where the literal of a misspelt trigger is.

use std::collections::{BTreeMap, BTreeSet};

use proc_macro2::{Delimiter, TokenStream, TokenTree};

use crate::marker_table::{is_punctuation, parse_string};

/// A function that names one of these types is set-up code.
const SET_UP_TYPES: [&str; 3] = ["FaultProfile", "Sim", "Trigger"];
/// The group after one of these words is code under test, even inside set-up code.
const RUN_TIME_WORDS: [&str; 8] = ["async", "debug", "error", "event", "info", "reach_marker", "trace", "warn"];
const MAX_TOTAL_BYTES: usize = 384 << 10;

/// The literals and identifiers of some code.
#[derive(Default)]
struct Words {
    literals: BTreeSet<String>,
    identifiers: BTreeSet<String>,
}

/// Returns the literals of the code under test and of the constants that it names. Over the limit, it keeps the shortest.
pub(crate) fn list_literals(sources: &[String]) -> Vec<String> {
    let (mut words, mut constants) = (Words::default(), BTreeMap::new());
    for stream in sources.iter().filter_map(|source| source.parse().ok()) {
        scan_items(stream, false, &mut words, &mut constants);
    }
    while let Some(name) = words.identifiers.pop_first() {
        let constant = constants.remove(&name).unwrap_or_default();
        words.literals.extend(constant.literals);
        words.identifiers.extend(constant.identifiers);
    }
    let (mut literals, mut total_bytes) = (Vec::from_iter(words.literals), 0);
    literals.sort_by_key(String::len);
    literals.retain(|literal| {
        total_bytes += serde_json::json!([literal]).to_string().len();
        total_bytes <= MAX_TOTAL_BYTES
    });
    literals
}

fn scan_items(stream: TokenStream, is_set_up: bool, words: &mut Words, constants: &mut BTreeMap<String, Words>) {
    let tokens = Vec::from_iter(stream);
    let (mut is_set_up_item, mut has_run_time_word, mut remaining) = (is_set_up, false, &tokens[..]);
    while let Some(token) = remaining.split_off_first() {
        match (token, remaining) {
            (TokenTree::Ident(keyword), [TokenTree::Ident(name), colon, ..])
                if (keyword == "const" || keyword == "static")
                    && !name.to_string().contains(char::is_lowercase)
                    && is_punctuation(colon, ":")
                    && is_definition(remaining) =>
            {
                let definition = remaining.split(|token| is_punctuation(token, ";")).next().unwrap_or_default();
                let constant = constants.entry(name.to_string()).or_default();
                scan_items(definition.iter().cloned().collect(), false, constant, &mut BTreeMap::new());
                remaining = &remaining[definition.len()..];
            }
            (TokenTree::Ident(keyword), [TokenTree::Ident(_), ..]) if keyword == "fn" => {
                let function = remaining.split_inclusive(ends_item).next().unwrap_or_default();
                (is_set_up_item, has_run_time_word) = (function.iter().cloned().any(names_set_up_type), false);
            }
            (TokenTree::Ident(name), _) => {
                has_run_time_word =
                    RUN_TIME_WORDS.iter().any(|word| name == word) || has_run_time_word && name == "move";
                words.identifiers.extend((!is_set_up_item).then(|| name.to_string()));
            }
            (TokenTree::Literal(_), _) => words.literals.extend(parse_string(token).filter(|_| !is_set_up_item)),
            (TokenTree::Group(group), _) => {
                let is_comment = group
                    .stream()
                    .into_iter()
                    .next()
                    .is_some_and(|first| matches!(first, TokenTree::Ident(name) if name == "doc"));
                let is_run_time = std::mem::take(&mut has_run_time_word);
                scan_items(group.stream(), is_comment || is_set_up_item && !is_run_time, words, constants);
            }
            (TokenTree::Punct(_), _) => {}
        }
        if ends_item(token) {
            is_set_up_item = is_set_up;
        }
    }
}

/// Distinguishes a constant from a generic parameter, as in `fn get<const N: usize>()`.
fn is_definition(tokens: &[TokenTree]) -> bool {
    tokens.iter().take_while(|token| !ends_item(token)).any(|token| is_punctuation(token, "="))
}

fn ends_item(token: &TokenTree) -> bool {
    is_punctuation(token, ";") || matches!(token, TokenTree::Group(group) if group.delimiter() == Delimiter::Brace)
}

fn names_set_up_type(token: TokenTree) -> bool {
    match token {
        TokenTree::Group(group) => group.stream().into_iter().any(names_set_up_type),
        TokenTree::Ident(name) => SET_UP_TYPES.iter().any(|type_name| name == type_name),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn literals_of_set_up_code_and_comments_are_omitted() {
        let sources = [
            r#"/// comment
            fn add_faults(sim: &mut Sim) {
                add_trigger(sim, "argument", TRIGGER_TEXTS);
                sim.add_process("host", || tracing::warn!("a {count}"));
                sim.add_client("client", async move { mark("b") });
            }
            impl Server { fn run<const N: usize>(name: &'static str) { mark("c"); mark(names::NAMES[N]); } }"#,
            r#"const TRIGGER_TEXTS: [&str; 1] = ["constant"]; static NAMES: [&str; 2] = ["d", E]; const E: &str = "e";"#,
        ];
        assert_eq!(list_literals(&sources.map(String::from)), ["b", "c", "d", "e", "a {count}"]);
    }
}
