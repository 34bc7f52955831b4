//! Detects that an invariant or a packet filter uses the test's copy of a thread-local that hosts modify.
//!
//! A use cannot be trapped. That of a variable with a destructor shows when it registers the destructor. Any other shows in
//! the result of a check that gets a host's value.

use super::threads::{MaskedWord, Threads};
use crate::memory::heaps::{HeapKind, get_selected_heap, with_side_heap};
use relaysim_format::{StaticClass, StaticSymbol, Substitution, ThreadSlot};
use std::collections::{BTreeMap, BTreeSet};

/// A larger variable is compared only when `with_host` or a check needs the result, and not at each switch.
pub(super) const MAX_SMALL_SIZE: usize = 256;

/// The bytes of one variable, by thread slot.
type ThreadValues = BTreeMap<u32, Box<[u8]>>;

struct Variable {
    symbol: &'static StaticSymbol,
    has_destructor: bool,
}

impl Variable {
    #[inline]
    fn is_in_workspace(&self) -> bool {
        self.symbol.class != StaticClass::Dependency
    }
}

#[derive(Default)]
pub(super) struct ThreadLocalGuard {
    /// Those of the workspace come first.
    variables: Vec<Variable>,
    /// The small variables of the workspace, as words of a thread's block.
    pub small_words: Vec<MaskedWord>,
    /// The variables with a destructor that the test has used, each with its first value in each thread of the hosts.
    used_variables: Vec<(&'static StaticSymbol, ThreadValues)>,
    /// The variables that the test has from another thread, each with the test's value and that thread's.
    substitutions: Vec<(&'static StaticSymbol, [Box<[u8]>; 2])>,
}

impl ThreadLocalGuard {
    pub fn add_variable(&mut self, threads: &Threads, symbol: &'static StaticSymbol) {
        self.variables.push(Variable { symbol, has_destructor: false });
        self.variables.sort_by_key(|variable| !variable.is_in_workspace());
        if symbol.class != StaticClass::Dependency && symbol.size <= MAX_SMALL_SIZE {
            self.small_words.extend(threads.list_words(symbol));
        }
    }

    /// Records whether the current thread has modified a small variable of the workspace, which can get its initial value again.
    #[inline(never)]
    pub fn record_modification(&self, threads: &mut Threads) {
        // Only a replay switches threads inside a log statement.
        if threads.is_in_host(threads.current)
            && !threads.is_stateful(threads.current)
            && get_selected_heap() == HeapKind::Run
            && threads.has_modified_word(&self.small_words)
        {
            threads.mark_stateful();
        }
    }

    fn find_modified_variable(&self, threads: &Threads, thread: ThreadSlot) -> Option<&Variable> {
        self.variables.iter().find(|variable| threads.is_modified_in_thread(thread, variable.symbol))
    }

    /// Lists the first thread of the hosts with each set of values, unless those are the initial ones.
    pub fn list_distinct_threads(&self, threads: &Threads) -> Vec<ThreadSlot> {
        let read_values = |thread| {
            Vec::from_iter(self.variables.iter().map(|variable| threads.read_thread_variable(thread, variable.symbol)))
        };
        let (slots, mut value_sets) = ((0..threads.count_slots()).map(ThreadSlot), BTreeSet::new());
        let slots = slots
            .filter(|&thread| threads.is_in_host(thread) && self.find_modified_variable(threads, thread).is_some());
        slots.filter(|&thread| value_sets.insert(read_values(thread))).collect()
    }

    /// Records that the current thread has registered a destructor for `address`.
    pub fn record_destructor(&mut self, threads: &Threads, address: usize) {
        for variable in self.variables.iter_mut().filter(|variable| threads.is_in_variable(address, variable.symbol)) {
            variable.has_destructor = true;
            // Only a replay evaluates the arguments of a log statement.
            if !threads.is_in_host(threads.current)
                && get_selected_heap() == HeapKind::Run
                && !self.used_variables.iter().any(|&(symbol, _)| std::ptr::eq(symbol, variable.symbol))
            {
                with_side_heap(|| self.used_variables.push((variable.symbol, BTreeMap::new())));
            }
        }
    }

    #[inline]
    pub fn has_used_variable(&self) -> bool {
        !self.used_variables.is_empty()
    }

    /// Returns a variable that the test has used, if the current thread is a host's and has changed it after its initialization.
    #[cold]
    pub fn find_changed_variable(&mut self, threads: &Threads) -> Option<&'static StaticSymbol> {
        let variables = self.used_variables.iter_mut().filter(|_| threads.is_in_host(threads.current));
        variables.filter(|(symbol, _)| threads.is_modified(symbol)).find_map(|(symbol, first_values)| {
            let value = threads.read_variable(symbol);
            with_side_heap(|| **first_values.entry(threads.current.0).or_insert_with(|| value.into()) != *value)
                .then_some(*symbol)
        })
    }

    /// Returns the first of `candidates` that has modified a variable of the workspace, or else one of a dependency.
    pub fn find_modifying_thread(
        &self,
        threads: &Threads,
        mut candidates: impl Iterator<Item = ThreadSlot> + Clone,
    ) -> Option<ThreadSlot> {
        let (own_variables, other_variables) =
            self.variables.split_at(self.variables.partition_point(Variable::is_in_workspace));
        let has_modified = |thread, variables: &[Variable]| {
            variables.iter().any(|variable| threads.is_modified_in_thread(thread, variable.symbol))
        };
        let mut own_candidates = candidates.clone().take_while(|_| !own_variables.is_empty());
        own_candidates
            .find(|&thread| threads.is_stateful(thread) || has_modified(thread, own_variables))
            .or_else(|| candidates.find(|&thread| has_modified(thread, other_variables)))
    }

    /// Forgets the values of `thread`, which starts or runs its destructors.
    pub fn reset_thread(&mut self, thread: ThreadSlot) {
        self.used_variables.iter_mut().for_each(|(_, first_values)| _ = first_values.remove(&thread.0));
    }

    /// Copies the variables that a host has modified in `thread` to the current thread. Returns the first.
    pub fn substitute_variables(
        &mut self,
        threads: &mut Threads,
        thread: ThreadSlot,
        substitution: Substitution,
    ) -> Option<&'static StaticSymbol> {
        if !threads.is_in_host(thread) {
            return None;
        }
        for variable @ &Variable { symbol, has_destructor } in &self.variables {
            let is_selected = match substitution {
                Substitution::Check => !has_destructor,
                Substitution::FinalCheck => true,
                Substitution::Filter => !has_destructor && variable.is_in_workspace(),
            };
            if is_selected && threads.is_modified_in_thread(thread, symbol) {
                with_side_heap(|| {
                    let values: [Box<[u8]>; 2] =
                        [threads.current, thread].map(|thread| threads.read_thread_variable(thread, symbol).into());
                    // SAFETY: the value is one of this variable. No host runs after a duplicate is modified.
                    unsafe { threads.write_variable(symbol, &values[1]) };
                    self.substitutions.push((symbol, values));
                });
            }
        }
        Some(self.substitutions.first()?.0)
    }

    /// Reverts [`Self::substitute_variables`]. Returns a variable that has been modified since.
    pub fn restore_variables(&mut self, threads: &mut Threads) -> Option<&'static StaticSymbol> {
        let mut modified_symbol = None;
        while let Some((symbol, [own_value, host_value])) = self.substitutions.pop() {
            if *threads.read_variable(symbol) != *host_value {
                modified_symbol = Some(symbol);
            }
            // SAFETY: the value was read from this variable.
            unsafe { threads.write_variable(symbol, &own_value) };
        }
        modified_symbol
    }
}
