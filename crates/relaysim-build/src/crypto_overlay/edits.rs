//! Applies an overlay, which describes insertions in Rust's syntax. No insertion moves a line of the original.
//!
//! | In the overlay | Meaning |
//! | --- | --- |
//! | `#[files = "a.rs b/*"] mod` | Its items apply to these files. Each must match at least once |
//! | `#[if_contains = ".."]`, `#[unless_contains = ".."]` | The module applies only if one, or none, of them has the text |
//! | `fn`, `impl Name { fn }` | The body is a prologue of that function. `Name` is a type, a trait, or a tuple of them |
//! | A parameter; `ARGUMENTS` | The original's parameter at that position, without `self`; all of them |
//! | `struct` | Adds the fields, with the value `#[initializer(..)]` or the default |
//! | `#[append]` | Adds the item to the file |
//! | `#[intercept] impl` | The same, and its methods receive the calls of functions with their names |

use std::collections::BTreeMap;

use proc_macro2::{Group, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{Attribute, Block, ImplItem, Item, Signature};
use wildmatch::WildMatch;

use super::Sources;
use super::outline::{Outline, list_parameters, list_type_names};

/// A byte offset, and the text to insert there.
type Insertion = (usize, String);

/// Returns the changed files, or `None` if `overlay` does not fit `sources`.
pub(super) fn apply_overlay(overlay: &str, sources: &Sources) -> Option<Sources> {
    let mut files = BTreeMap::<&String, (Outline, Vec<Insertion>)>::new();
    for module in syn::parse_file(overlay).ok()?.items {
        let Item::Mod(module) = module else { return None };
        let patterns = Vec::from_iter(find_text(&module.attrs, "files")?.split(' ').map(WildMatch::new));
        let names = Vec::from_iter(sources.keys().filter(|name| patterns.iter().any(|pattern| pattern.matches(name))));
        let search_files =
            |key| find_text(&module.attrs, key).map(|text| names.iter().any(|&name| sources[name].contains(&text)));
        if search_files("if_contains") == Some(false) || search_files("unless_contains") == Some(true) {
            continue;
        }
        for edit in module.content?.1.iter().flat_map(list_edits) {
            let mut has_match = false;
            for &name in &names {
                let parse_file = || Some((Outline::parse(&sources[name])?, Vec::new()));
                let (outline, mut insertions) = files.remove(name).or_else(parse_file)?;
                let new_insertions = edit.list_insertions(&outline, sources[name].len());
                has_match |= !new_insertions.is_empty();
                insertions.extend(new_insertions);
                files.insert(name, (outline, insertions));
            }
            has_match.then_some(())?;
        }
    }
    Some(
        files
            .into_iter()
            .map(|(name, (_, insertions))| (name.clone(), insert_all(&sources[name], insertions)))
            .collect(),
    )
}

fn insert_all(source: &str, mut insertions: Vec<Insertion>) -> String {
    let mut source = source.to_owned();
    insertions.sort_by_key(|(offset, _)| *offset);
    insertions.iter().rev().for_each(|(offset, text)| source.insert_str(*offset, text));
    source
}

enum Edit<'a> {
    Prologue { owners: Vec<String>, signature: &'a Signature, body: &'a Block },
    Field { owner: String, field: &'a syn::Field },
    Append { item: TokenStream, intercepted_names: Vec<String> },
}

fn list_edits(item: &Item) -> Vec<Edit<'_>> {
    match item {
        Item::Fn(function) if find_attribute(&function.attrs, "append").is_some() => {
            let item = syn::ItemFn { attrs: Vec::new(), ..function.clone() }.into_token_stream();
            vec![Edit::Append { item, intercepted_names: Vec::new() }]
        }
        Item::Fn(function) => {
            vec![Edit::Prologue { owners: Vec::new(), signature: &function.sig, body: &function.block }]
        }
        Item::Impl(block) => list_method_edits(block),
        Item::Struct(item) => {
            item.fields.iter().map(|field| Edit::Field { owner: item.ident.to_string(), field }).collect()
        }
        _ => Vec::new(),
    }
}

fn list_method_edits(block: &syn::ItemImpl) -> Vec<Edit<'_>> {
    let owner = &block.self_ty;
    let methods =
        block.items.iter().filter_map(|item| if let ImplItem::Fn(method) = item { Some(method) } else { None });
    let intercepts_calls = find_attribute(&block.attrs, "intercept").is_some();
    if !intercepts_calls && find_attribute(&block.attrs, "append").is_none() {
        let owners = list_type_names(owner);
        return Vec::from_iter(methods.map(|method| Edit::Prologue {
            owners: owners.clone(),
            signature: &method.sig,
            body: &method.block,
        }));
    }
    let intercepted_names =
        methods.clone().filter(|_| intercepts_calls).map(|method| method.sig.ident.to_string()).collect();
    let methods = methods.map(|method| rename_parameters(method.to_token_stream(), &[], &list_parameters(&method.sig)));
    vec![Edit::Append { item: quote!(impl #owner { #(#methods)* }), intercepted_names }]
}

impl Edit<'_> {
    fn list_insertions(&self, outline: &Outline, file_length: usize) -> Vec<Insertion> {
        match self {
            Self::Prologue { owners, signature, body: Block { stmts, .. } } => (outline.functions.iter())
                .filter(|function| signature.ident == function.name)
                .filter(|function| {
                    function.owners == *owners || owners.iter().any(|name| function.owners.contains(name))
                })
                .map(|function| {
                    let prologue =
                        rename_parameters(quote!(#(#stmts)*), &list_parameters(signature), &function.parameters);
                    (function.body_offset, prologue.to_string())
                })
                .collect(),
            Self::Field { owner, field } => list_field_insertions(owner, field, outline),
            Self::Append { item, intercepted_names } => (outline.calls.iter())
                .filter(|(name, _)| intercepted_names.contains(name))
                .map(|(_, offset)| (*offset, "self.".into()))
                .chain([(file_length, format!("\n{item}\n"))])
                .collect(),
        }
    }
}

fn list_field_insertions(owner: &str, field: &syn::Field, outline: &Outline) -> Vec<Insertion> {
    let syn::Field { attrs: attributes, vis: visibility, ident: name, ty: field_type, .. } = field;
    let initializer = find_attribute(attributes, "initializer").and_then(|attribute| attribute.parse_args().ok());
    let initializer = initializer.unwrap_or_else(|| quote!(Default::default()));
    let definitions = outline.structs.iter().filter(|(name, _)| name == owner);
    let values = outline.literals.iter().filter(|literal| literal.name == owner).map(|literal| {
        let value = if literal.is_in_clone { &quote!(self.#name.clone()) } else { &initializer };
        (literal.field_offset, quote!(#name: #value,).to_string())
    });
    definitions
        .map(|(_, offset)| (*offset, quote!(#visibility #name: #field_type,).to_string()))
        .chain(values)
        .collect()
}

/// Replaces each of `names` by the element of `parameters` at its index, and `ARGUMENTS` by all elements.
fn rename_parameters(tokens: TokenStream, names: &[String], parameters: &[String]) -> TokenStream {
    let parse_text = |text: &str| text.parse().expect("parameter names are tokens");
    let rename_token = |token: TokenTree| match &token {
        TokenTree::Group(group) => {
            Group::new(group.delimiter(), rename_parameters(group.stream(), names, parameters)).into_token_stream()
        }
        TokenTree::Ident(identifier) if identifier == "ARGUMENTS" => parse_text(&parameters.join(",")),
        TokenTree::Ident(identifier) => (names.iter().zip(parameters).find(|(name, _)| identifier == name))
            .map_or_else(|| token.to_token_stream(), |(_, parameter)| parse_text(parameter)),
        _ => token.into(),
    };
    tokens.into_iter().map(rename_token).collect()
}

fn find_attribute<'a>(attributes: &'a [Attribute], name: &str) -> Option<&'a Attribute> {
    attributes.iter().find(|attribute| attribute.path().is_ident(name))
}

/// Returns the value of `#[name = "value"]`.
fn find_text(attributes: &[Attribute], name: &str) -> Option<String> {
    let value = find_attribute(attributes, name)?.meta.require_name_value().ok()?.value.to_token_stream();
    syn::parse2::<syn::LitStr>(value).ok().map(|literal| literal.value())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCE: &str = "// é
        struct Key { size: u8 }
        impl Key { fn new() -> Self { Self { size: 1 } } fn seal(&self, a: u8, b: u8) { check!(encrypt(a, b)) } }
        impl Clone for Key { fn clone(&self) -> Self { Key { size: 2 } } }
        fn seal() {}";

    fn edit_source(overlay: &str) -> Option<String> {
        let files = apply_overlay(overlay, &[("key.rs".into(), SOURCE.into())].into())?;
        Some(files.into_values().collect::<String>().replace(' ', ""))
    }

    #[test]
    fn insertions_use_the_original_parameter_names_and_keep_the_lines() {
        let overlay = r#"#[files = "k*"] mod key {
            struct Key { #[initializer(7)] id: u8 }
            impl Key { fn seal(first: _) {
                observe(first, (ARGUMENTS));
            } }
            #[intercept] impl Key { fn encrypt(&self, x: u8, y: u8) { encrypt(ARGUMENTS) } }
        }"#;
        let expected = "// é
            struct Key { id: u8, size: u8 }
            impl Key { fn new() -> Self { Self { id: 7, size: 1 } } \
                fn seal(&self, a: u8, b: u8) { observe(a, (a, b)); check!(self.encrypt(a, b)) } }
            impl Clone for Key { fn clone(&self) -> Self { Key { id: self.id.clone(), size: 2 } } }
            fn seal() {}
            impl Key { fn encrypt(&self, x: u8, y: u8) { encrypt(x, y) } }\n";
        assert_eq!(edit_source(overlay), Some(expected.replace(' ', "")));
    }

    #[test]
    fn an_edit_without_a_match_rejects_the_overlay_unless_its_module_is_excluded() {
        let module = r#"#[files = "*"] mod key { impl Key { fn open() {} } }"#;
        assert_eq!(edit_source(module), None);
        assert_eq!(edit_source(&format!(r#"#[if_contains = "fn seal"] {module}"#)), None);
        assert_eq!(edit_source(&format!(r#"#[if_contains = "fn open"] {module}"#)).as_deref(), Some(""));
        assert_eq!(edit_source(&format!(r#"#[unless_contains = "fn seal"] {module}"#)).as_deref(), Some(""));
    }
}
