//! What the constructors leave is the initial value of each process, unless that process must run them again.

use super::libraries::is_in_library;
use super::page::Page;
use super::rules::{get_class, list_words};
use super::{State, with_state};
use crate::memory::address_space::{MAPPINGS, RUN_HEAP};
use crate::memory::heaps::with_side_heap;
use crate::sys::entry_point::{Constructor, call_constructor};
use crate::{entropy, state};
use relaysim_format::{ProcessSlot, StaticClass};
use std::hash::{DefaultHasher, Hasher};

#[derive(Default)]
pub(super) struct Constructors {
    /// Those that each process runs, each with whether it is written in Rust.
    repeated: Vec<(Constructor, bool)>,
    /// The pages that the repeated constructors of C initialize.
    pub c_page_indices: Vec<usize>,
    /// The hash of C's variables after the latest constructor.
    c_hash: Option<u64>,
    /// A constructor of Rust has modified a variable of C, so the two languages must be repeated together.
    are_coupled: bool,
}

impl Constructors {
    pub fn skip_c_constructors(&mut self) {
        self.repeated.retain(|&(_, is_rust)| is_rust);
    }
}

/// Runs `constructors` in the test's process.
pub(crate) fn run_first_constructors(constructors: &[Constructor]) {
    let stream_positions = entropy::get_stream_positions();
    let is_in_program = |address| get_program_constructors().iter().any(|&(_, constructor)| constructor == address);
    for &constructor in constructors.iter().filter(|&&constructor| !is_in_program(constructor as usize)) {
        state::IS_IN_LIBRARY_CONSTRUCTOR.replace(is_in_library(constructor as usize));
        // SAFETY: no process has run it.
        unsafe { call_constructor(constructor) };
        state::IS_IN_LIBRARY_CONSTRUCTOR.replace(false);
        with_side_heap(|| with_state(|state| state.record_constructor(constructor)));
    }
    let depends_on_process = entropy::get_stream_positions() != stream_positions || state::HAS_READ_PROCESS_STATE.get();
    with_side_heap(|| with_state(|state| state.finish_constructors(depends_on_process)));
}

/// Runs the constructors whose results a new process cannot copy.
pub(super) fn repeat_constructors() {
    for (constructor, _) in
        (0..).map_while(|index| with_state(|state| state.constructors.repeated.get(index).copied())?)
    {
        // SAFETY: the current process has not run it.
        unsafe { call_constructor(constructor) };
    }
}

fn get_program_constructors() -> &'static [(usize, usize)] {
    with_state(|state| &state.table.program_constructors[..]).unwrap_or_default()
}

pub(super) fn run_program_constructors(entry_address: usize) {
    for &(_, address) in get_program_constructors().iter().filter(|constructor| constructor.0 == entry_address) {
        // SAFETY: the build read the address from `.init_array`, and the current process has not run it.
        unsafe { call_constructor(std::mem::transmute::<usize, Constructor>(address)) };
    }
}

impl State {
    /// Once a variable of C is modified, any later constructor may have changed the memory that it points to.
    fn record_constructor(&mut self, constructor: Constructor) {
        let is_rust = self.table.rust_constructors.contains(&(constructor as usize));
        let mut hasher = None;
        for page in self
            .pager
            .list_used_pages()
            .filter(|page| get_class(page) == StaticClass::C && page.has_unsaved_change(ProcessSlot::TEST))
        {
            hasher.get_or_insert_with(DefaultHasher::new).write(page.read_memory());
        }
        let hash = hasher.map(|hasher| hasher.finish());
        self.constructors.are_coupled |= std::mem::replace(&mut self.constructors.c_hash, hash) != hash && is_rust;
        if is_rust || hash.is_some() {
            self.constructors.repeated.push((constructor, is_rust));
        }
    }

    /// The constructors of a language are repeated if the result `depends_on_process`, or owns memory.
    fn finish_constructors(&mut self, depends_on_process: bool) {
        self.threads.initial_float_mode = crate::sys::float_mode::FloatMode::get_current();
        let owns_memory =
            |page: &Page| list_words(page.read_memory()).any(|word| (RUN_HEAP.start..MAPPINGS.end).contains(&word));
        let repeats_all = depends_on_process
            || self.constructors.are_coupled
                && self.pager.list_used_pages().any(|page| {
                    page.has_unsaved_change(ProcessSlot::TEST) && get_class(page).is_declarable() && owns_memory(page)
                });
        for is_rust in [false, true] {
            let pages = Vec::from_iter(self.pager.pages.iter_mut().enumerate().filter(|(_, page)| {
                let class = get_class(page);
                page.has_unsaved_change(ProcessSlot::TEST)
                    && class.is_declarable()
                    && (class != StaticClass::C) == is_rust
            }));
            if repeats_all && self.constructors.are_coupled
                || pages.iter().any(|(_, page)| repeats_all || owns_memory(page))
            {
                for (index, page) in pages {
                    page.save_copy(ProcessSlot::TEST);
                    self.constructors.c_page_indices.extend((!is_rust).then_some(index));
                }
            } else {
                pages.into_iter().for_each(|(_, page)| page.adopt_initial_value());
                self.constructors.repeated.retain(|constructor| constructor.1 != is_rust);
            }
        }
    }
}
