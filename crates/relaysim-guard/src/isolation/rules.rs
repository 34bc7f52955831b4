//! Decides which variables are shared, and which uses of a variable are ambiguous.

use super::State;
use super::page::{Page, PageState, Restriction};
use super::pager::Violation;
use relaysim_format::{Failure, FailureKind, ProcessSlot, Sharing, StaticClass, StaticSymbol};
use std::collections::BTreeSet;

/// The prefixes of the variables of logging and of caches, whose copy of the test an invariant may use.
const UNGUARDED_PREFIXES: [&str; 30] = [
    "anstream::",
    "anyhow::",
    "aws_lc_rs::",
    "backtrace::",
    "colorchoice::",
    "colored::",
    "crossbeam_",
    "env_logger::",
    "eyre::",
    "fancy_regex::",
    "lazy_regex::",
    "log4rs::",
    "log::",
    "metrics::",
    "num_cpus::",
    "openssl::",
    "openssl_sys::",
    "opentelemetry::context::",
    "quanta::",
    "rayon_core::",
    "regex",
    "ring::",
    "rustix::",
    "scc::",
    "sdd::",
    "seize::",
    "sharded_slab::",
    "slog",
    "thread_local::",
    "tracing",
];

enum Treatment {
    Share,
    Inherit(Restriction),
    Isolate(Restriction),
}

/// Bytes without a symbol are an anonymous part of some variable.
pub(super) fn get_class(page: &Page) -> StaticClass {
    page.symbols.first().map_or(StaticClass::Isolated, |symbol| symbol.class)
}

/// Whether an invariant must use `symbol` through `with_host` once a host has modified it.
fn is_guarded(symbol: &StaticSymbol) -> bool {
    match symbol.class {
        StaticClass::Dependency | StaticClass::CWrapper => {
            !UNGUARDED_PREFIXES.iter().any(|prefix| symbol.name.starts_with(prefix))
        }
        class => class.is_declarable(),
    }
}

pub(super) fn list_words(bytes: &[u8]) -> impl Iterator<Item = usize> {
    bytes.as_chunks().0.iter().copied().map(usize::from_ne_bytes)
}

impl State {
    pub(super) fn apply_declarations(
        &mut self,
        find_declaration: &mut dyn FnMut(&str) -> Option<Sharing>,
    ) -> Result<(), Box<Failure>> {
        let modified_pages = self.pager.list_used_pages().filter(|page| page.has_unsaved_change(ProcessSlot::TEST));
        let mut modified_symbols = Vec::from_iter(modified_pages.flat_map(|page| page.symbols));
        modified_symbols.extend(self.table.thread_locals.iter().filter(|symbol| self.threads.is_modified(symbol)));
        let modified_names = BTreeSet::from_iter(modified_symbols.iter().map(|symbol| &symbol.name));
        // Objects that the set-up function got from a C library point to its statics, and may be passed to hosts.
        let modified_c_symbols = || modified_symbols.iter().filter(|symbol| symbol.class == StaticClass::C);
        // Repeating the constructors would reset such a variable.
        let mut constructed_symbols =
            self.constructors.c_page_indices.iter().flat_map(|&index| self.pager.pages[index].symbols);
        let shares_constructed_symbol =
            constructed_symbols.any(|symbol| find_declaration(&symbol.name) == Some(Sharing::Shared));
        let is_c_inherited = shares_constructed_symbol || modified_c_symbols().next().is_some();
        let mut ambiguous_symbols = Vec::new();

        let mut decide_treatment = |symbol: &'static StaticSymbol, can_fault: bool, is_static: bool| {
            let is_modified = modified_names.contains(&symbol.name);
            let is_guarded = (can_fault || !is_static) && is_guarded(symbol);
            match (symbol.class, find_declaration(&symbol.name).filter(|_| symbol.class.is_declarable())) {
                (_, Some(Sharing::Shared)) | (StaticClass::Shared, _) => Treatment::Share,
                // The declaration exempts a dependency's variable, unless the set-up function has made it necessary.
                (class, Some(Sharing::Isolated))
                    if is_guarded && (is_modified || matches!(class, StaticClass::Test | StaticClass::Workspace)) =>
                {
                    Treatment::Isolate(Restriction::UseByInvariant)
                }
                (_, Some(Sharing::Isolated)) => Treatment::Isolate(Restriction::None),
                (StaticClass::Inherited, _) => Treatment::Inherit(Restriction::None),
                (StaticClass::C, _) if is_c_inherited && !can_fault => Treatment::Share,
                (StaticClass::C, _) if is_c_inherited => Treatment::Inherit(Restriction::ModificationByHost),
                (StaticClass::CWrapper, _) if is_modified && is_static => Treatment::Share,
                (StaticClass::Dependency, _) if is_modified && can_fault => Treatment::Isolate(Restriction::UseByHost),
                (StaticClass::Test | StaticClass::Workspace | StaticClass::Dependency, _) if is_modified => {
                    ambiguous_symbols.push(symbol);
                    Treatment::Isolate(Restriction::None)
                }
                (StaticClass::Test, _) => Treatment::Isolate(Restriction::Modification),
                (StaticClass::Workspace, _) if can_fault => Treatment::Isolate(Restriction::UseByInvariantOrClient),
                _ if is_guarded => Treatment::Isolate(Restriction::UseByInvariant),
                _ => Treatment::Isolate(Restriction::None),
            }
        };

        let (mut needs_c_constructors, mut is_page_fixed) = (false, Vec::new());
        for index in 0..self.pager.pages.len() {
            let Page { symbols, is_protectable, .. } = self.pager.pages[index];
            // The variables of a C file can be on one page. It is shared if any of them is.
            let treatments = symbols.iter().map(|symbol| decide_treatment(symbol, is_protectable, true));
            let treatment = treatments.max_by_key(|treatment| matches!(treatment, Treatment::Share));
            // Only the pager sees the uses and modifications of hosts.
            is_page_fixed.push(!matches!(
                treatment,
                None | Some(Treatment::Isolate(
                    Restriction::None | Restriction::UseByInvariant | Restriction::UseByInvariantOrClient
                ))
            ));
            match treatment {
                Some(Treatment::Share) => {
                    self.pager.open_page(index);
                    self.pager.close_page(index, PageState::Shared);
                }
                Some(Treatment::Inherit(restriction)) => {
                    self.pager.open_page(index);
                    self.pager.pages[index].adopt_initial_value();
                    self.pager.pages[index].restriction = restriction;
                }
                Some(Treatment::Isolate(restriction)) => {
                    needs_c_constructors |= self.constructors.c_page_indices.binary_search(&index).is_ok();
                    if restriction == Restriction::UseByHost {
                        self.pager.open_page(index);
                        self.pager.close_page(index, PageState::Closed);
                    }
                    self.pager.pages[index].restriction = restriction;
                }
                None => {}
            }
        }
        self.pager.relocate_sections(&is_page_fixed);
        if !needs_c_constructors {
            self.constructors.skip_c_constructors();
        }
        for symbol in &self.table.thread_locals {
            match decide_treatment(symbol, false, false) {
                Treatment::Share => self.threads.shared_symbols.push(symbol),
                Treatment::Inherit(_) => self.threads.adopt_initial_value(symbol),
                Treatment::Isolate(Restriction::Modification) => self.threads.constant_symbols.push(symbol),
                Treatment::Isolate(Restriction::UseByInvariant) => {
                    self.thread_local_guard.add_variable(&self.threads, symbol)
                }
                Treatment::Isolate(_) => {}
            }
        }

        if ambiguous_symbols.is_empty() {
            return Ok(());
        }
        let names = BTreeSet::from_iter(ambiguous_symbols.iter().map(|symbol| symbol.name.as_str()));
        let message = format!("the set-up function modified {}", Vec::from_iter(names).join(", "));
        Err(self.describe_set_up_change(message, &ambiguous_symbols).into())
    }

    /// The remedy covers `symbols`, and every other variable that needs a declaration because of the set-up function.
    fn describe_set_up_change(&self, message: String, symbols: &[&StaticSymbol]) -> Failure {
        let pages = self.pager.list_used_pages().filter(|page| page.restriction == Restriction::UseByHost);
        let format_pattern = |symbol: &StaticSymbol| match symbol.name.split_once("::") {
            // The variables of a dependency can depend on each other.
            Some((crate_name, _)) if symbol.class == StaticClass::Dependency => format!("{crate_name}::*"),
            _ => symbol.name.clone(),
        };
        let symbols = pages.flat_map(|page| page.symbols).chain(symbols.iter().copied());
        let patterns = Vec::from_iter(BTreeSet::from_iter(symbols.map(format_pattern))).join(", ");
        Failure::new(FailureKind::SharedStatic, message).with_help(format!(
            "call sim.share_statics({patterns:?}) to give all hosts those values, \
             or sim.isolate_statics({patterns:?}) to start each process from the initial values"
        ))
    }

    pub(super) fn describe_violation(&self, violation: &Violation) -> Failure {
        let name = &violation.symbol.name;
        let (message, help) = match violation.restriction {
            Restriction::UseByHost => {
                let message = format!("a host used {name}, which the set-up function modified");
                return self.describe_set_up_change(message, &[]);
            }
            Restriction::UseByInvariant => (
                format!("an invariant or packet filter used the test's own copy of {name}, which hosts have modified"),
                format!(
                    "read a host's copy inside relaysim::with_host, \
                     or call sim.share_statics({name:?}) for a constant or the test's own state"
                ),
            ),
            Restriction::ModificationByHost => (
                format!("a host modified {name} after the set-up function had modified variables of C"),
                "call C libraries only inside hosts, or call sim.share_statics(\"c::*\") to give all hosts one copy of \
                 those variables, or sim.isolate_statics(\"c::*\") if no host gets a C object from the set-up function".into(),
            ),
            Restriction::UseByInvariantOrClient => (
                format!("a client read its own copy of {name}, which only other processes have modified"),
                format!(
                    "read a host's copy inside relaysim::with_host, call sim.share_statics({name:?}) for the test's \
                     own state, or call sim.isolate_statics({name:?}) if the client is meant to read its own copy"
                ),
            ),
            Restriction::Modification | Restriction::None => (
                format!("{name} was modified, and the test that defines it does not declare whether hosts share it"),
                format!(
                    "call sim.share_statics({name:?}) for the test's own state, \
                     or sim.isolate_statics({name:?}) to give each process its own copy"
                ),
            ),
        };
        Failure::new(FailureKind::SharedStatic, message).with_help(help)
    }
}
