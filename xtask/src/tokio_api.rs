//! `cargo xtask check-tokio-api`: lists tokio's stable public items that the facade lacks.
//!
//! It compares the names of modules, items, methods and implemented traits in the rustdoc JSON of both crates.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::Value;

use crate::cargo;
use crate::process::run_command;

/// The oldest supported release, and the one in `Cargo.lock`.
const TOKIO_REQUIREMENTS: [&str; 2] = ["=1.38.2", "1"];

/// `Drop` cannot be called, and stable Rust cannot name the others.
const IGNORED_TRAITS: [&str; 5] = ["Drop", "Freeze", "UnsafeUnpin", "StructuralPartialEq", "TrivialClone"];

pub fn check_facade() -> Result<()> {
    let mut missing_count = 0;
    for requirement in TOKIO_REQUIREMENTS {
        let [tokio, facade] = document_crates(requirement)?.map(|document| Api::read(&document));
        ensure!(tokio.items.contains("::net::UdpSocket::send_to"), "this toolchain's rustdoc JSON is not supported");
        let missing_items: Vec<_> = tokio.items.iter().filter(|item| !facade.contains(item)).collect();
        println!("tokio {requirement}: {} public items, {} missing", tokio.items.len(), missing_items.len());
        missing_items.iter().for_each(|item| println!("  tokio{item}"));
        missing_count += missing_items.len();
    }
    ensure!(missing_count == 0, "relaysim-tokio lacks {missing_count} items");
    Ok(())
}

/// Returns the rustdoc JSON of the tokio that matches `requirement`, and of the facade over it.
fn document_crates(requirement: &str) -> Result<[Value; 2]> {
    let package = tempfile::tempdir()?;
    let facade_directory = cargo::get_repository_root().join("crates/relaysim-tokio");
    let manifest = format!(
        "package = {{ name = 'probe', edition = '2024' }}\nlib.path = 'lib.rs'\n[dependencies]\n\
         tokio = {{ version = '{requirement}', features = ['full', 'test-util'] }}\n\
         relaysim-tokio = {{ path = {facade_directory:?}, features = ['full', 'test-util'] }}\n"
    );
    fs::write(package.path().join("Cargo.toml"), manifest)?;
    fs::write(package.path().join("lib.rs"), "")?;
    fs::copy(cargo::get_repository_root().join("Cargo.lock"), package.path().join("Cargo.lock"))?;

    let target_directory = cargo::get_repository_root().join("target/tokio-api");
    // Both versions write the same files, which cargo would consider up to date.
    let output_directory = target_directory.join("doc");
    if output_directory.exists() {
        fs::remove_dir_all(&output_directory)?;
    }
    run_command(
        cargo::create_command(".")
            .current_dir(&package)
            .args(["doc", "--quiet", "--no-deps", "--package=tokio", "--package=relaysim-tokio"])
            .env("CARGO_TARGET_DIR", &target_directory)
            // Enables JSON output on a stable toolchain.
            .env("RUSTC_BOOTSTRAP", "1")
            .env("RUSTDOCFLAGS", "-Zunstable-options --output-format=json --cap-lints=allow"),
    )?;
    Ok([read_json(&output_directory.join("tokio.json"))?, read_json(&output_directory.join("relaysim_tokio.json"))?])
}

fn read_json(path: &Path) -> Result<Value> {
    Ok(serde_json::from_slice(&fs::read(path)?)?)
}

/// The public paths of a crate. Each starts with `::`.
#[derive(Default)]
struct Api {
    items: BTreeSet<String>,
    /// Items of another crate, wrappers that dereference to their namesake in it, and modules with a glob import.
    reexports: BTreeSet<String>,
}

impl Api {
    fn read(document: &Value) -> Self {
        let mut api = Self::default();
        api.add_item(document, get_item(document, &document["root"]), String::new());
        api
    }

    /// An item that this crate does not define exists if its nearest known ancestor is a re-export.
    fn contains(&self, path: &str) -> bool {
        let mut ancestors = std::iter::successors(Some(path), |path| Some(path.rsplit_once("::")?.0));
        let nearest = ancestors.find(|path| self.items.contains(*path) || self.reexports.contains(*path));
        nearest.is_some_and(|nearest| nearest == path || self.reexports.contains(nearest))
    }

    fn add_item(&mut self, document: &Value, item: &Value, path: String) {
        let Some((_, definition)) = item["inner"].as_object().and_then(|inner| inner.iter().next()) else {
            self.reexports.insert(path);
            return;
        };
        let child_ids = ["items", "variants", "impls"].into_iter().filter_map(|key| definition[key].as_array());
        for child in child_ids.flatten().map(|id| get_item(document, id)) {
            let (import, implementation) = (&child["inner"]["use"], &child["inner"]["impl"]);
            if let Some(name) = import["name"].as_str() {
                let path = if import["is_glob"] == true { path.clone() } else { format!("{path}::{name}") };
                self.add_item(document, get_item(document, &import["id"]), path);
            } else if let Some(name) = child["name"].as_str() {
                self.add_item(document, child, format!("{path}::{name}"));
            } else if implementation["trait"].is_null() {
                self.add_item(document, child, path.clone());
            } else if implementation["blanket_impl"].is_null() && implementation["is_negative"] == false {
                let trait_name = format_type_names(&implementation["trait"]);
                let mut members = implementation["items"].as_array().into_iter().flatten();
                let get_target = |id| &get_item(document, id)["inner"]["assoc_type"]["type"];
                if trait_name == "Deref" && members.any(|id| item["name"] == format_type_names(get_target(id))) {
                    self.reexports.insert(path.clone());
                }
                if !IGNORED_TRAITS.contains(&&*trait_name) {
                    let type_name = format_type_names(&implementation["for"]);
                    self.items.insert(format!("{path}::{{impl {trait_name} for {type_name}}}"));
                }
            }
        }
        self.items.insert(path);
    }
}

/// Returns null for an item of another crate.
fn get_item<'a>(document: &'a Value, id: &Value) -> &'a Value {
    Some(&document["index"][id.to_string()]).filter(|item| item["crate_id"] == 0).unwrap_or(&Value::Null)
}

/// Formats the named types within `value` without their modules, which differ between the two crates.
fn format_type_names(value: &Value) -> String {
    let arguments: String = match value {
        Value::Array(elements) => elements.iter().map(format_type_names).collect(),
        Value::Object(fields) => fields.values().map(format_type_names).collect(),
        _ => String::new(),
    };
    match value["path"].as_str().and_then(|path| path.rsplit("::").next()) {
        Some(name) if arguments.is_empty() => name.to_owned(),
        Some(name) => format!("{name}<{arguments}>"),
        None => arguments,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn local_module_hides_the_items_of_a_glob_import() {
        let items = ["", "::net", "::net::UdpSocket"].map(String::from).into();
        let api = Api { items, reexports: ["", "::net::unix"].map(String::from).into() };
        for path in ["::sync::Mutex::lock", "::net::UdpSocket", "::net::unix::pipe"] {
            assert!(api.contains(path), "{path}");
        }
        for path in ["::net::TcpStream", "::net::UdpSocket::bind"] {
            assert!(!api.contains(path), "{path}");
        }
    }
}
