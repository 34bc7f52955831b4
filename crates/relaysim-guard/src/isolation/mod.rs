//! Gives each simulated process its own statics, and each simulated thread its own thread-locals.
//!
//! A static is isolated in one of two ways. On x86-64, a host has most of them at addresses of its own (`copies`). The
//! `pager` serves the linked address, for the others and for test code (`relocation`).
//!
//! Invariant: every accessible page whose linked address the current process uses holds its value. An access to any other
//! page faults, and the handler loads that value.

mod constructors;
mod copies;
mod foreign_reference;
mod hot_lines;
mod lazy_guard;
mod libraries;
mod page;
mod pager;
mod relocation;
mod reset;
mod rules;
mod shard_reads;
mod slices;
mod stubs;
mod thread_exit;
mod thread_local_guard;
mod thread_pointer;
mod threads;
mod use_guard;

pub(crate) use constructors::run_first_constructors;
pub use foreign_reference::describe_foreign_reference;
pub(crate) use lazy_guard::record_block;
pub use libraries::add_library_statics;
pub(crate) use stubs::preserve_stub_slots;
pub(crate) use thread_pointer::handle_thread_local_fault;
pub(crate) use threads::read_thread_id;

use crate::failure::fail_run;
use crate::memory::heaps::{HeapKind, get_selected_heap, with_side_heap};
use crate::{entropy, state};
use constructors::Constructors;
use page::{PageState, Restriction};
use pager::{Pager, Violation};
use relaysim_format::{
    ClientType, Failure, Isolation, ProcessSlot, Sharing, StaticClass, StaticSymbol, StaticTable, Substitution,
    ThreadSlot,
};
use std::collections::BTreeMap;
use std::io::Write;
use thread_local_guard::ThreadLocalGuard;
use thread_pointer::timing;
use threads::Threads;

struct State {
    table: &'static StaticTable,
    pager: Pager,
    threads: Threads,
    hot_lines: hot_lines::HotLines,
    thread_local_guard: ThreadLocalGuard,
    lazy_guard: lazy_guard::LazyGuard,
    /// The live threads of each process, by their IDs and so from the oldest.
    process_threads: Vec<BTreeMap<u32, ThreadSlot>>,
    /// By process: the argument and the result of `find_stateful_thread`, until one of its threads has run.
    inspected_threads: Vec<Option<[ThreadSlot; 2]>>,
    free_processes: Vec<ProcessSlot>,
    has_process_ended: bool,
    /// 0 unless `shard_reads` has mapped its table.
    shard_count: usize,
    constructors: Constructors,
    slices: slices::ProgramSlices,
    seeded_statics: Vec<&'static StaticSymbol>,
    seeded_thread_locals: Vec<&'static StaticSymbol>,
}

static mut STATE: Option<State> = None;

/// Returns `None` if isolation has not started. `operation` must not use an isolated static or run code under test.
#[inline(always)]
fn with_state<T>(operation: impl FnOnce(&mut State) -> T) -> Option<T> {
    let pointer = &raw mut STATE;
    // SAFETY: one thread executes, and `operation` causes no fault, so this is the only reference.
    let state = unsafe { (*pointer).as_mut() }?;
    let output = operation(state);
    if state.pager.violation.is_some() {
        report_violation(state.pager.violation.take());
    }
    Some(output)
}

#[cold]
fn report_violation(violation: Option<Violation>) {
    if let Some(violation) = violation.filter(|_| state::get_active_hooks().is_some()) {
        fail_run(|| with_state(|state| state.describe_violation(&violation)).expect(MISSING_TABLE_MESSAGE));
    }
}

/// Takes the present values as the initial ones. Call it on the run's thread and the side heap, with signal handlers.
pub(crate) fn start_isolation(table: &'static StaticTable) {
    let list_seeded = |symbols: &'static [StaticSymbol]| {
        symbols.iter().filter(|symbol| symbol.class == StaticClass::Seeded).collect()
    };
    let state = State {
        table,
        threads: Threads::new(),
        hot_lines: Default::default(),
        thread_local_guard: ThreadLocalGuard::default(),
        lazy_guard: Default::default(),
        process_threads: vec![BTreeMap::new()],
        inspected_threads: vec![None],
        free_processes: Vec::new(),
        has_process_ended: false,
        shard_count: 0,
        constructors: Constructors::default(),
        slices: slices::ProgramSlices::new(table),
        seeded_statics: list_seeded(&table.statics),
        seeded_thread_locals: list_seeded(&table.thread_locals),
        pager: Pager::new(table),
    };
    // SAFETY: one thread executes, and it holds no reference to the state.
    unsafe { STATE = Some(state) };
}

/// Returns whether the segmentation fault at `address` was the use of an isolated static, after which the code can resume.
pub(crate) fn handle_fault(address: usize, registers: &mut libc::mcontext_t) -> bool {
    with_state(|state| state.pager.handle_fault(address, registers)) == Some(true)
}

/// Returns whether `SIGILL` was the first use of a relocatable section by the current process, after which it can resume.
#[cfg(target_arch = "x86_64")]
pub(crate) fn handle_stub_trap(registers: &mut libc::mcontext_t) -> bool {
    let resolve_section = |State { pager, hot_lines, .. }: &mut State, index| {
        if pager.use_guard.is_inspecting {
            hot_lines.add_inspected_section(&pager.copies, index);
        }
        if !pager.copies.add_sampled_entry(pager.current, index) {
            pager.resolve_section(index);
        }
    };
    stubs::restart_stub(registers).and_then(|index| with_state(|state| resolve_section(state, index))).is_some()
}

/// Reverts a call of [`enter_print_scope`](crate::enter_print_scope) that returned true.
pub fn exit_print_scope() {
    with_side_heap(|| with_state(|state| state.pager.close_printed_pages()));
    crate::memory::heaps::exit_print_scope();
}

/// Returns a key for the futex at `address`. It differs between the copies of a static, which have one address.
pub(crate) fn get_futex_key(address: usize) -> usize {
    const ADDRESS_BIT_COUNT: u32 = 40;
    let find_owner = |State { pager, .. }: &mut State| {
        let is_isolated = pager.find_page(address).is_some_and(|index| pager.pages[index].state != PageState::Shared);
        is_isolated.then_some(pager.current)
    };
    with_state(find_owner).flatten().map_or(address, |process| address | (process.0 as usize) << ADDRESS_BIT_COUNT)
}

/// Returns the address of the lock for which parking_lot parks the current thread on the futex at `address`.
pub(crate) fn find_parking_key(address: usize) -> Option<usize> {
    with_state(|State { table, threads, .. }| {
        threads.get_current_block().as_ptr_range().contains(&(address as *const u8)).then_some(())?;
        let variable = table
            .thread_locals
            .iter()
            .map(|symbol| threads.read_variable(symbol))
            .find(|variable| variable.as_ptr_range().contains(&(address as *const u8)))?;
        // The other fields of the thread's queue node are null or small.
        let futex_index = (address - variable.as_ptr().addr()) / size_of::<usize>();
        rules::list_words(variable).enumerate().filter(|&(index, _)| index != futex_index).map(|(_, word)| word).max()
    })?
}

/// Returns the addresses of the statics that the pager protects. They can be inaccessible.
pub(crate) fn get_paged_ranges() -> &'static [std::ops::Range<usize>] {
    with_state(|state| state.table).map_or(&[], |table| &table.paged_ranges)
}

/// Lists the variables that hosts share because of the test's declarations, once for each of their pages, whose
/// protection this module never changes again. A thread-local, and a static in a custom section, has no page of its own.
pub(crate) fn list_declared_shared_statics() -> Vec<(&'static StaticSymbol, Option<std::ops::Range<usize>>)> {
    let list_symbols = |State { table, pager, threads, .. }: &mut State| {
        let pages = pager.pages.iter().filter(|page| page.state == PageState::Shared);
        let statics = pages.flat_map(|page| {
            let range = page.is_protectable.then(|| page.range.start..page.range.start + table.page_size);
            page.symbols.iter().map(move |symbol| (symbol, range.clone()))
        });
        let thread_locals = threads.shared_symbols.iter().map(|&symbol| (symbol, None));
        statics.chain(thread_locals).filter(|(symbol, _)| symbol.class != StaticClass::Shared).collect()
    };
    with_state(list_symbols).unwrap_or_default()
}

/// Gives the isolated statics in `range` the pager's protection again, after the code under test has replaced it.
pub(crate) fn restore_protection(range: std::ops::Range<usize>) {
    with_state(|State { table, pager, .. }| {
        let indices = range.step_by(table.page_size).filter_map(|address| pager.find_page(address));
        indices.for_each(|index| pager.pages[index].apply_protection());
    });
}

/// The [`Isolation`] of a run whose [`GuardOptions`](crate::GuardOptions) have a table of statics.
pub struct ProcessIsolation;

const MISSING_TABLE_MESSAGE: &str = "GuardOptions::static_table is None";

impl Isolation for ProcessIsolation {
    fn apply_declarations(
        &self,
        find_declaration: &mut dyn FnMut(&str) -> Option<Sharing>,
    ) -> Result<(), Box<Failure>> {
        flush_output();
        with_side_heap(|| with_state(|state| state.apply_declarations(find_declaration))).expect(MISSING_TABLE_MESSAGE)
    }

    fn create_process(&self, seed: u64) -> ProcessSlot {
        with_side_heap(|| with_state(|state| state.create_process(seed))).expect(MISSING_TABLE_MESSAGE)
    }

    fn run_constructors(&self, entry_address: Option<usize>) {
        with_side_heap(|| with_state(|state| state.slices.set_program(state.pager.current, entry_address)));
        constructors::repeat_constructors(entry_address);
    }

    fn run_program_constructors(&self, entry_address: usize) {
        constructors::run_program_constructors(entry_address);
    }

    fn reset_static(&self, path: &str) {
        reset::reset_static(path);
    }

    fn reject_static_reference(&self, address: usize) {
        foreign_reference::reject_static_reference(address);
    }

    fn find_unmodified_copy(&self) -> Option<&'static str> {
        with_state(|state| {
            Some(state.pager.pages[state.pager.get_latest_loaded_page()?].find_unmodified_copy()?.name.as_str())
        })?
    }

    fn end_process(&self) {
        flush_output();
        with_state(|state| {
            // The run can end before the next switch, which would check the restrictions.
            state.switch_thread(state.threads.current);
            state.pager.end_process();
            with_side_heap(|| state.check_lazy_statics());
            state.has_process_ended = true;
        });
    }

    fn start_thread(&self, process: ProcessSlot, seed: u64) -> ThreadSlot {
        let start_thread = |state: &mut State| {
            let thread = state.threads.create_thread(process);
            state.thread_local_guard.reset_thread(thread);
            state.inspected_threads[process.0 as usize] = None;
            let live_threads = &mut state.process_threads[process.0 as usize];
            // Of several, each has been marked.
            if let Some((_, &sibling)) = live_threads.first_key_value() {
                state.threads.mark_siblings([sibling, thread]);
            }
            with_side_heap(|| live_threads.insert(state.threads.get_thread_id(thread), thread));
            state.switch_thread(thread);
            state.seeded_thread_locals.iter().for_each(|symbol| state.threads.write_integer(symbol, seed));
            thread
        };
        let thread = with_state(start_thread).expect(MISSING_TABLE_MESSAGE);
        entropy::seed_thread(seed);
        thread
    }

    fn switch_thread(&self, thread: ThreadSlot) {
        with_state(|state| state.switch_thread(thread));
    }

    fn prefetch_thread(&self, thread: Option<ThreadSlot>) {
        with_state(|state| state.prefetch_thread(thread));
    }

    #[inline(never)]
    fn run_thread_destructors(&self) {
        let prepare_destructor = |state: &mut State, address| {
            state.thread_local_guard.reset_thread(state.threads.current);
            state.threads.is_shared(address)
        };
        thread_exit::run_destructors(|address| with_state(|state| prepare_destructor(state, address)) == Some(true));
    }

    fn free_thread(&self, thread: ThreadSlot) {
        with_state(|state| {
            let process = state.threads.free_thread(thread);
            state.inspected_threads[process.0 as usize] = None;
            state.process_threads[process.0 as usize].remove(&state.threads.get_thread_id(thread));
        });
    }

    fn guard_invariant(&self, check: &mut dyn FnMut()) {
        with_state(|state| state.pager.start_invariant());
        check();
        with_state(|state| {
            state.threads.complete_switch();
            state.pager.finish_invariant();
        });
    }

    fn guard_client(&self) {
        with_state(|state| state.pager.guard_client());
    }

    fn set_client_type(&self, client_type: ClientType) {
        with_side_heap(|| with_state(|state| state.lazy_guard.add_client(state.pager.set_client_type(client_type))));
    }

    fn check_modifications(&self) {
        with_state(|State { threads, pager, .. }| {
            if let Some(symbol) = threads.constant_symbols.iter().find(|symbol| threads.is_modified(symbol)) {
                pager.violation = Some(Violation { restriction: Restriction::Modification, symbol });
            }
            pager.save_restricted_pages();
        });
    }

    fn prepare_shards(&self, shard_count: usize) {
        with_state(|state| state.map_use_table(shard_count));
    }

    fn publish_uses(&self, shard_index: usize) {
        with_side_heap(|| with_state(|state| state.publish_uses(shard_index)));
    }

    fn find_read_across_shards(&self) -> Option<Failure> {
        with_state(|state| state.find_read_across_shards())?
    }

    fn start_inspection(&self, thread: ThreadSlot) -> ThreadSlot {
        let start_inspection = |state: &mut State| {
            let thread = if state.threads.has_sibling(thread) { state.find_stateful_thread(thread) } else { thread };
            state.switch_inspected_storage(thread);
            state.pager.start_inspection();
            // Only a replay evaluates the arguments of a log statement.
            if get_selected_heap() == HeapKind::Run {
                state.record_inspection();
            }
            thread
        };
        with_state(start_inspection).expect(MISSING_TABLE_MESSAGE)
    }

    fn end_inspection(&self, caller_thread: ThreadSlot, is_nested: bool) {
        with_state(|state| {
            state.threads.switch_float_mode(caller_thread);
            state.switch_inspected_storage(caller_thread);
            if is_nested {
                std::hint::cold_path();
                state.pager.start_inspection();
            }
        });
    }

    fn has_shared_thread_local(&self) -> bool {
        with_state(|state| state.threads.shared_symbols.iter().any(|symbol| symbol.class.is_declarable())) == Some(true)
    }

    fn count_thread_slots(&self) -> u32 {
        with_state(|state| state.threads.count_slots()).expect(MISSING_TABLE_MESSAGE)
    }

    fn list_stateful_threads(&self) -> Vec<ThreadSlot> {
        with_side_heap(|| with_state(|state| state.thread_local_guard.list_distinct_threads(&state.threads)))
            .unwrap_or_default()
    }

    fn substitute_thread_locals(
        &self,
        thread: ThreadSlot,
        substitution: Substitution,
        check: &mut dyn FnMut(),
    ) -> Option<&'static str> {
        let symbol = with_state(|state| {
            state.thread_local_guard.substitute_variables(&mut state.threads, thread, substitution)
        })??;
        // The final check is repeated for each thread within one step.
        state::report_progress();
        check();
        let modified_symbol = with_state(|state| state.thread_local_guard.restore_variables(&mut state.threads))?;
        if substitution != Substitution::Filter {
            report_violation(
                modified_symbol.map(|symbol| Violation { restriction: Restriction::UseByInvariant, symbol }),
            );
        }
        modified_symbol.is_none().then_some(&symbol.name)
    }
}

/// Writes an unterminated line of the current process's standard output.
#[inline(never)]
fn flush_output() {
    // The write goes to `Hooks::on_output`, which cannot fail.
    let _ = std::io::stdout().flush();
}

impl State {
    fn create_process(&mut self, seed: u64) -> ProcessSlot {
        let process = self.free_processes.pop().unwrap_or_else(|| {
            self.process_threads.push(BTreeMap::new());
            self.inspected_threads.push(None);
            ProcessSlot(self.process_threads.len() as u32 - 1)
        });
        self.pager.create_process(process);
        // A counter of thread IDs must neither be small nor overflow, and appears in logs.
        let seed = seed >> 25 | 1 << 39;
        for symbol in &self.seeded_statics {
            let index = self.pager.find_page(symbol.address).expect("a seeded static is in a paged section");
            let value = seed.to_ne_bytes().into_iter().cycle().take(symbol.size);
            if let Some(copy) = self.pager.locate_copy(index, process) {
                // SAFETY: the copy is mapped, and any bytes are a seed.
                unsafe { &mut *copy }.iter_mut().zip(value).for_each(|(byte, value)| *byte = value);
                continue;
            }
            if self.pager.pages[index].state == PageState::Initial {
                self.pager.open_page(index);
            }
            self.pager.pages[index].set_copy(process, value.collect());
        }
        process
    }

    /// Returns the thread that an inspection uses, which is `worker` unless only another has modified a thread-local.
    #[inline(never)]
    fn find_stateful_thread(&mut self, worker: ThreadSlot) -> ThreadSlot {
        self.record_thread_use();
        let process_index = self.threads.locate_thread(worker).1.0 as usize;
        if let Some([_, thread]) = self.inspected_threads[process_index].filter(|&[earlier, _]| earlier == worker) {
            return thread;
        }
        let live_threads = self.process_threads[process_index].values().copied();
        let candidates = std::iter::once(worker).chain(live_threads.filter(|&thread| thread != worker));
        let thread = self.thread_local_guard.find_modifying_thread(&self.threads, candidates).unwrap_or(worker);
        // Only a replay evaluates the arguments of a log statement.
        if get_selected_heap() == HeapKind::Run {
            self.inspected_threads[process_index] = Some([worker, thread]);
        }
        thread
    }

    /// Records that the current thread has run, unless for an inspection. That only matters for selecting one of several threads.
    #[inline(always)]
    fn record_thread_use(&mut self) {
        if self.threads.has_sibling(self.threads.current) && !self.pager.use_guard.is_inspecting {
            self.inspected_threads[self.pager.current.0 as usize] = None;
            self.thread_local_guard.record_modification(&mut self.threads);
        }
    }

    #[inline(always)]
    fn switch_thread(&mut self, thread: ThreadSlot) {
        self.threads.switch_float_mode(thread);
        self.switch_storage(thread, Threads::switch_thread::<{ timing::IMMEDIATE }>);
        if self.hot_lines.sampled_thread == Some(thread) {
            self.start_sample();
        }
    }

    /// Only an invariant or a packet filter defers the write of the thread pointer, because its end completes the switch.
    #[inline(always)]
    fn switch_inspected_storage(&mut self, thread: ThreadSlot) {
        let is_in_invariant = self.pager.use_guard.is_in_invariant;
        self.switch_storage(thread, |threads, thread| match is_in_invariant {
            true => threads.switch_thread::<{ timing::DEFERRED }>(thread),
            false => threads.switch_thread::<{ timing::IMMEDIATE }>(thread),
        });
    }

    /// Selects the thread-locals of `thread` with `switch_thread`, and the statics of its process.
    #[inline(always)]
    fn switch_storage(
        &mut self,
        thread: ThreadSlot,
        switch_thread: impl FnOnce(&mut Threads, ThreadSlot) -> ProcessSlot,
    ) {
        if !(self.threads.shared_symbols.is_empty() && self.threads.constant_symbols.is_empty())
            && let Some(symbol) = self.threads.transfer_variables(thread)
        {
            self.pager.violation = Some(Violation { restriction: Restriction::Modification, symbol });
        }
        if self.thread_local_guard.has_used_variable()
            && let Some(symbol) = self.thread_local_guard.find_changed_variable(&self.threads)
        {
            self.pager.violation = Some(Violation { restriction: Restriction::UseByInvariant, symbol });
        }
        self.record_thread_use();
        let (outgoing, incoming) = (self.pager.current, switch_thread(&mut self.threads, thread));
        if incoming == outgoing {
            self.pager.end_inspection();
        } else {
            if self.lazy_guard.is_polled(outgoing) {
                self.poll_lazy_statics();
            }
            self.pager.switch_process(incoming);
            if self.has_process_ended {
                self.free_process(outgoing);
            }
        }
    }

    #[cold]
    fn free_process(&mut self, process: ProcessSlot) {
        self.has_process_ended = false;
        self.pager.reset_process(process);
        for thread in std::mem::take(&mut self.process_threads[process.0 as usize]).into_values() {
            // Otherwise the final checks need its values.
            if !self.thread_local_guard.has_used_variable() {
                self.threads.free_thread(thread);
            }
        }
        with_side_heap(|| self.free_processes.push(process));
    }
}
