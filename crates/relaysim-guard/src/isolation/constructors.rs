//! What the constructors leave is the initial value of each process, unless that process must run them again.

use super::libraries::is_in_library;
use super::page::{Page, PageState};
use super::rules::{get_class, list_words};
use super::{State, with_state};
use crate::memory::address_space::{MAPPINGS, RUN_HEAP, SET_UP_HEAP, STACK};
use crate::memory::heaps::with_side_heap;
use crate::sys::entry_point::{Constructor, call_constructor};
use crate::{entropy, state};
use relaysim_format::{ProcessSlot, StaticClass};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hasher};
use std::rc::Rc;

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
    /// The bytes of thread-local storage that the constructors of C have changed, by their offset in the thread's block.
    thread_local_bytes: BTreeMap<usize, u8>,
    /// Those bytes include an address of the heap or of that block.
    do_thread_locals_own_memory: bool,
    /// By its index, the hash of each changed page of Rust that programs can use, after the latest constructor.
    rust_hashes: BTreeMap<usize, u64>,
    /// Those of Rust that have run once for all processes, each with the indices of the pages that it has changed.
    unrepeated: Vec<(Constructor, Vec<usize>)>,
    /// The index of each page that those have changed, and its earlier contents.
    original_pages: Vec<(usize, Rc<[u8]>)>,
    /// What the constructors of programs have left in those pages. The pager reports a change of a copy that has another owner.
    program_copies: BTreeSet<Rc<[u8]>>,
}

impl Constructors {
    pub fn skip_c_constructors(&mut self) {
        // Without such pages, they are repeated only for their thread-locals.
        self.repeated.retain(|&(_, is_rust)| is_rust || self.c_page_indices.is_empty());
    }
}

/// Runs `constructors` in the test's process.
pub(crate) fn run_first_constructors(constructors: &[Constructor]) {
    let stream_positions = entropy::get_stream_positions();
    let is_in_program = |address| get_program_constructors().iter().any(|&(_, constructor)| constructor == address);
    for &constructor in constructors.iter().filter(|&&constructor| !is_in_program(constructor as usize)) {
        state::IS_IN_LIBRARY_CONSTRUCTOR.replace(is_in_library(constructor as usize));
        let earlier_block = with_side_heap(|| with_state(|state| state.threads.get_current_block().to_vec()));
        // SAFETY: no process has run it.
        unsafe { call_constructor(constructor) };
        state::IS_IN_LIBRARY_CONSTRUCTOR.replace(false);
        with_side_heap(|| {
            with_state(|state| state.record_constructor(constructor, &earlier_block.unwrap_or_default()))
        });
    }
    let depends_on_process = entropy::get_stream_positions() != stream_positions || state::HAS_READ_PROCESS_STATE.get();
    with_side_heap(|| with_state(|state| state.finish_constructors(depends_on_process)));
}

/// Runs the constructors whose results a new process cannot copy. `entry_address` identifies its program.
pub(super) fn repeat_constructors(entry_address: Option<usize>) {
    let Some(table) = with_state(|state| state.table) else { return };
    let is_omitted = |constructor: Constructor| {
        entry_address.is_some_and(|address| table.omitted_constructors.contains(&(address, constructor as usize)))
    };
    let is_reverted = entry_address.is_some() && revert_constructors(is_omitted);
    with_state(|State { constructors, threads, .. }| {
        if constructors.repeated.iter().all(|&(_, is_rust)| is_rust) {
            let block = threads.get_current_block();
            constructors.thread_local_bytes.iter().for_each(|(&offset, &byte)| block[offset] = byte);
        }
    });
    let get_constructor = |index| {
        with_state(|State { constructors, .. }| {
            let reverted = constructors.unrepeated.iter().map(|entry| entry.0).filter(|_| is_reverted);
            constructors.repeated.iter().map(|entry| entry.0).chain(reverted).nth(index)
        })?
    };
    for constructor in (0..).map_while(get_constructor).filter(|&constructor| !is_omitted(constructor)) {
        // SAFETY: the current process has not run it.
        unsafe { call_constructor(constructor) };
    }
    if is_reverted {
        with_side_heap(|| with_state(State::save_constructed_pages));
    }
}

/// If an omitted constructor has changed the initial values, gives the current process those from before all
/// constructors of Rust, and returns true. A variable of C cannot be reverted.
fn revert_constructors(is_omitted: impl Fn(Constructor) -> bool) -> bool {
    with_side_heap(|| with_state(State::forget_shared_constructors));
    let is_needed = with_state(|State { constructors, .. }| {
        constructors.unrepeated.iter().any(|(constructor, indices)| !indices.is_empty() && is_omitted(*constructor))
            && !constructors.are_coupled
    });
    if is_needed != Some(true) {
        return false;
    }
    let prepare_page = |index| {
        with_state(|State { constructors, pager, .. }| {
            let (page_index, contents): &(usize, Rc<[u8]>) = constructors.original_pages.get(index)?;
            Some((pager.pages[*page_index].range.start as *mut u8, Rc::as_ptr(contents)))
        })?
    };
    for (destination, contents) in (0..).map_while(prepare_page) {
        // SAFETY: `contents` is never freed, and has the page's length. The pager handles the write as any other.
        unsafe { destination.copy_from_nonoverlapping(contents.cast(), contents.len()) };
    }
    true
}

/// Whether the page has a variable of Rust that a program can use.
fn is_in_program_crate(page: &Page) -> bool {
    matches!(get_class(page), StaticClass::Workspace | StaticClass::Dependency | StaticClass::CWrapper)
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
    /// A constructor that has changed a shared variable must not run again, so its other changes must stay too.
    fn forget_shared_constructors(&mut self) {
        let Constructors { original_pages, unrepeated, .. } = &mut self.constructors;
        let indices = original_pages.iter().map(|page| page.0);
        let mut kept_indices =
            Vec::from_iter(indices.filter(|&index| self.pager.pages[index].state == PageState::Shared));
        while let Some(index) = kept_indices.pop() {
            original_pages.retain(|page| page.0 != index);
            kept_indices.extend(unrepeated.extract_if(.., |entry| entry.1.contains(&index)).flat_map(|entry| entry.1));
        }
    }

    /// Makes the reverted pages the initial values of the current process, so that only a later write is a modification.
    fn save_constructed_pages(&mut self) {
        let Constructors { original_pages, program_copies, .. } = &mut self.constructors;
        for &(index, _) in &*original_pages {
            let page = &mut self.pager.pages[index];
            if page.is_open() {
                program_copies.insert(page.read_memory().into());
                let copy = program_copies.get(page.read_memory()).expect("it was just inserted").clone();
                page.set_copy(self.pager.current, copy);
            }
        }
    }

    /// Returns `None` if no page that `is_selected` has changed.
    fn hash_changed_pages(&self, is_selected: fn(&Page) -> bool) -> Option<u64> {
        let (pages, mut hasher) = (self.pager.list_used_pages(), None);
        for page in pages.filter(|page| is_selected(page) && page.has_unsaved_change(ProcessSlot::TEST)) {
            hasher.get_or_insert_with(DefaultHasher::new).write(page.read_memory());
        }
        hasher.map(|hasher| hasher.finish())
    }

    /// Once a variable of C is modified, any later constructor may have changed the memory that it points to.
    fn record_constructor(&mut self, constructor: Constructor, earlier_block: &[u8]) {
        let is_rust = self.table.rust_constructors.contains(&(constructor as usize));
        if !is_rust {
            self.record_thread_locals(earlier_block);
        } else if !self.table.omitted_constructors.is_empty() {
            let pages = self.pager.pages.iter().enumerate();
            let pages =
                pages.filter(|(_, page)| page.has_unsaved_change(ProcessSlot::TEST) && is_in_program_crate(page));
            let changed_pages = pages.filter(|&(index, page)| {
                let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(page.read_memory());
                self.constructors.rust_hashes.insert(index, hash) != Some(hash)
            });
            let indices = changed_pages.map(|(index, _)| index).collect();
            self.constructors.unrepeated.push((constructor, indices));
        }
        let hash = self.hash_changed_pages(|page| get_class(page) == StaticClass::C);
        self.constructors.are_coupled |= std::mem::replace(&mut self.constructors.c_hash, hash) != hash && is_rust;
        if is_rust || hash.is_some() || !self.constructors.thread_local_bytes.is_empty() {
            self.constructors.repeated.push((constructor, is_rust));
        }
    }

    fn record_thread_locals(&mut self, earlier_block: &[u8]) {
        let block = &*self.threads.get_current_block();
        if block == earlier_block {
            return;
        }
        let bytes = block.iter().copied().enumerate();
        self.constructors.thread_local_bytes.extend(bytes.filter(|&(offset, byte)| byte != earlier_block[offset]));
        self.constructors.do_thread_locals_own_memory |=
            list_words(block).zip(list_words(earlier_block)).any(|(word, earlier_word)| {
                word != earlier_word
                    && [STACK, SET_UP_HEAP, RUN_HEAP, MAPPINGS].iter().any(|range| range.contains(&word))
            });
    }

    /// The constructors of a language are repeated if the result `depends_on_process`, or owns memory.
    fn finish_constructors(&mut self, depends_on_process: bool) {
        self.threads.initial_float_mode = crate::sys::float_mode::FloatMode::get_current();
        let owns_memory = |page: &Page| {
            list_words(page.read_memory())
                .any(|word| SET_UP_HEAP.contains(&word) || (RUN_HEAP.start..MAPPINGS.end).contains(&word))
        };
        let repeats_all = depends_on_process
            || self.constructors.are_coupled && self.constructors.do_thread_locals_own_memory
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
                || !is_rust && self.constructors.do_thread_locals_own_memory
                || pages.iter().any(|(_, page)| repeats_all || owns_memory(page))
            {
                for (index, page) in pages {
                    page.save_copy(ProcessSlot::TEST);
                    self.constructors.c_page_indices.extend((!is_rust).then_some(index));
                }
                self.constructors.unrepeated.retain(|_| !is_rust);
            } else {
                for (index, page) in pages {
                    let original_page = is_in_program_crate(page).then(|| (index, page.initial.clone()));
                    self.constructors.original_pages.extend(original_page);
                    page.adopt_initial_value();
                }
                self.constructors.repeated.retain(|constructor| constructor.1 != is_rust);
            }
        }
    }
}
