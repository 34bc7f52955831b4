//! The thread-local storage of simulated threads.
//!
//! Each has its own copy of the real thread's storage and control block, which the thread pointer register selects.

use super::rules::list_words;
use crate::memory::address_space::{MAPPINGS, STACK};
use crate::memory::heaps::with_side_heap;
use crate::sys::float_mode::FloatMode;
use crate::sys::kernel::{__getauxval, call_kernel};
use relaysim_format::{ProcessSlot, StaticSymbol, ThreadSlot};
use std::alloc::{Layout, alloc};
use std::arch::asm;
use std::cell::Cell;
use std::hint::black_box;

const WORD_SIZE: usize = size_of::<usize>();
/// Added to each pointer in a substituted value, so that following it faults instead of reaching a host's memory.
const POISON_OFFSET: usize = 1 << 46;
/// The offset of the thread ID in glibc's `struct pthread`. It identifies the owner of a recursive mutex.
const THREAD_ID_OFFSET: usize = if cfg!(target_arch = "x86_64") { 0x2d0 } else { 0xd0 };
/// Above every real thread ID.
const FIRST_THREAD_ID: u32 = 1 << 22;
/// The offset from the thread pointer of the address of the DTV, through which a shared library finds its thread-locals.
const DTV_POINTER_OFFSET: usize = if cfg!(target_arch = "x86_64") { WORD_SIZE } else { 0 };
/// Entry -1 of the DTV holds the number of entries after entry 0.
const DTV_ENTRY_SIZE: usize = 2 * WORD_SIZE;

thread_local! {
    /// The build finds this variable by name, and gives the address of each thread-local relative to it.
    static ANCHOR: Cell<u8> = const { Cell::new(0) };
}

unsafe extern "C" {
    /// glibc's size and alignment of a thread's storage, for the executable and its libraries together.
    fn _dl_get_tls_static_info(size: &mut usize, alignment: &mut usize);
}

#[derive(Clone, Copy)]
struct Thread {
    block_address: usize,
    process: ProcessSlot,
    float_mode: FloatMode,
}

/// Its vectors and blocks are on the run heap, because code under test sees the address of a thread-local.
pub(super) struct Threads {
    threads: Vec<Thread>,
    pub current: ThreadSlot,
    /// The offset of the thread pointer in a block.
    pointer_offset: usize,
    /// Whether user code may execute `wrfsbase`.
    has_fsgsbase: bool,
    /// The variables that move to the next thread at each switch.
    pub shared_symbols: Vec<&'static StaticSymbol>,
    /// The variables that must keep their initial values.
    pub constant_symbols: Vec<&'static StaticSymbol>,
    /// The variables of which an invariant must not use the test's copy.
    pub guarded_symbols: Vec<&'static StaticSymbol>,
    /// The variables that the test has from another thread, each with the test's value and that thread's.
    substitutions: Vec<(&'static StaticSymbol, [Box<[u8]>; 2])>,
    free_slots: Vec<ThreadSlot>,
    anchor_offset: usize,
    alignment: usize,
    /// The mode that the constructors have left.
    pub initial_float_mode: FloatMode,
    real_block_address: usize,
    thread_id_offset: usize,
    next_thread_id: u32,
    /// The real thread's block before any code under test ran, followed by its DTV.
    template: Vec<u8>,
    /// The offsets of the words in `template` that point into the block.
    pointer_offsets: Vec<usize>,
}

fn read_thread_pointer() -> usize {
    let pointer;
    // SAFETY: each instruction reads the thread pointer, as the architecture's ABI for thread-local storage defines it.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        asm!("mov {}, fs:0", out(reg) pointer, options(nostack, preserves_flags));
        #[cfg(target_arch = "aarch64")]
        asm!("mrs {}, tpidr_el0", out(reg) pointer, options(nostack, preserves_flags));
    }
    pointer
}

impl Threads {
    /// Call this on the run's thread and the side heap, before any thread-local owns memory.
    pub fn new() -> Self {
        const HWCAP2_FSGSBASE: u64 = 1 << 1;
        let (mut size, mut alignment) = (0, 0);
        // SAFETY: neither function has a precondition.
        let control_block = unsafe {
            _dl_get_tls_static_info(&mut size, &mut alignment);
            libc::pthread_self() as usize
        };
        // glibc places the block at the end of the thread's stack, with less than `alignment` of padding.
        let block = control_block.min(STACK.end - size - alignment) / alignment * alignment..STACK.end;
        let dtv_pointer_address = read_thread_pointer() + DTV_POINTER_OFFSET;
        // SAFETY: the block is part of the mapped stack, and glibc has allocated the DTV with that number of entries.
        let mut template = unsafe {
            let thread_id = ((control_block + THREAD_ID_OFFSET) as *const u32).read() as usize;
            assert_eq!(call_kernel(libc::SYS_gettid, []).ok(), Some(thread_id), "glibc's struct pthread has changed");
            let dtv = (dtv_pointer_address as *const *const u8).read().sub(DTV_ENTRY_SIZE);
            let dtv = std::slice::from_raw_parts(dtv, (dtv.cast::<usize>().read() + 2) * DTV_ENTRY_SIZE);
            [std::slice::from_raw_parts(block.start as *const u8, block.len()), dtv].concat()
        };
        template[dtv_pointer_address - block.start..][..WORD_SIZE]
            .copy_from_slice(&(block.end + DTV_ENTRY_SIZE).to_ne_bytes());
        let words = template.as_chunks().0.iter().map(|&bytes| usize::from_ne_bytes(bytes));
        // One comparison, because a training run would count a second one, and some words depend on the machine.
        let is_in_block = |word: usize| word.wrapping_sub(block.start) < template.len();
        let pointers = words.zip((0..).step_by(WORD_SIZE)).filter(|&(word, _)| is_in_block(word));
        Self {
            threads: Vec::new(),
            current: ThreadSlot::TEST,
            pointer_offset: read_thread_pointer() - block.start,
            has_fsgsbase: __getauxval(libc::AT_HWCAP2) & HWCAP2_FSGSBASE != 0,
            shared_symbols: Vec::new(),
            constant_symbols: Vec::new(),
            guarded_symbols: Vec::new(),
            substitutions: Vec::new(),
            free_slots: Vec::new(),
            anchor_offset: ANCHOR.with(|anchor| black_box(anchor).as_ptr().addr()) - block.start,
            alignment,
            initial_float_mode: FloatMode::DEFAULT,
            real_block_address: block.start,
            thread_id_offset: control_block + THREAD_ID_OFFSET - block.start,
            next_thread_id: FIRST_THREAD_ID,
            pointer_offsets: pointers.map(|(_, offset)| offset).collect(),
            template,
        }
    }

    #[inline]
    fn get_thread(&self, thread: ThreadSlot) -> Thread {
        let real_thread = || Thread {
            block_address: self.real_block_address,
            process: ProcessSlot::TEST,
            float_mode: FloatMode::DEFAULT,
        };
        self.threads.get(thread.0 as usize).copied().unwrap_or_else(real_thread)
    }

    fn locate_variable(&self, symbol: &StaticSymbol) -> std::ops::Range<usize> {
        let offset = self.anchor_offset.wrapping_add(symbol.address);
        offset..offset + symbol.size
    }

    fn get_address(&self, thread: ThreadSlot, symbol: &StaticSymbol) -> *mut u8 {
        (self.get_thread(thread).block_address + self.locate_variable(symbol).start) as *mut u8
    }

    pub fn read_variable(&self, symbol: &StaticSymbol) -> &[u8] {
        self.read_thread_variable(self.current, symbol)
    }

    fn read_thread_variable(&self, thread: ThreadSlot, symbol: &StaticSymbol) -> &[u8] {
        // SAFETY: the variable is inside the block, and no code under test runs while `self` is borrowed.
        unsafe { std::slice::from_raw_parts(self.get_address(thread, symbol), symbol.size) }
    }

    pub fn count_slots(&self) -> u32 {
        self.threads.len().max(1) as u32
    }

    /// Copies the guarded variables that a host has modified in `thread` to the current thread. Returns the first.
    pub fn substitute_variables(&mut self, thread: ThreadSlot) -> Option<&'static StaticSymbol> {
        if self.get_thread(thread).process == ProcessSlot::TEST {
            return None;
        }
        for index in 0..self.guarded_symbols.len() {
            let symbol = self.guarded_symbols[index];
            if *self.read_thread_variable(thread, symbol) != self.template[self.locate_variable(symbol)] {
                with_side_heap(|| {
                    let [own_value, mut host_value]: [Box<[u8]>; 2] =
                        [self.current, thread].map(|thread| self.read_thread_variable(thread, symbol).into());
                    for bytes in host_value.as_chunks_mut().0 {
                        let word = usize::from_ne_bytes(*bytes);
                        if (STACK.start..MAPPINGS.end).contains(&word) {
                            *bytes = (word + POISON_OFFSET).to_ne_bytes();
                        }
                    }
                    // SAFETY: the variable is inside the block. The run ends if the duplicate is modified or followed.
                    unsafe { self.get_address(self.current, symbol).copy_from(host_value.as_ptr(), symbol.size) };
                    self.substitutions.push((symbol, [own_value, host_value]));
                });
            }
        }
        Some(self.substitutions.first()?.0)
    }

    /// Returns the substituted variable whose pointer has caused a fault at `address`.
    pub fn find_followed_variable(&self, address: usize) -> Option<&'static StaticSymbol> {
        // The allocator can fault first in its table of owners, which has a sixteenth of the heap's size.
        let substitutions = self.substitutions.iter().filter(|_| address >= POISON_OFFSET / 16);
        let words = substitutions.flat_map(|(symbol, [_, value])| list_words(value).map(|word| (*symbol, word)));
        Some(words.min_by_key(|(_, word)| word.abs_diff(address))?.0)
    }

    /// Reverts [`Self::substitute_variables`]. Returns a variable that has been modified since.
    pub fn restore_variables(&mut self) -> Option<&'static StaticSymbol> {
        let mut modified_symbol = None;
        while let Some((symbol, [own_value, host_value])) = self.substitutions.pop() {
            if *self.read_variable(symbol) != *host_value {
                modified_symbol = Some(symbol);
            }
            // SAFETY: the value was read from this variable.
            unsafe { self.get_address(self.current, symbol).copy_from(own_value.as_ptr(), symbol.size) };
        }
        modified_symbol
    }

    /// Sets the first bytes of the current thread's `symbol`, which must be an integer.
    pub fn write_integer(&mut self, symbol: &StaticSymbol, value: u64) {
        let bytes = value.to_ne_bytes();
        // SAFETY: as in `read_variable`.
        unsafe { self.get_address(self.current, symbol).copy_from(bytes.as_ptr(), symbol.size.min(bytes.len())) }
    }

    /// Whether the current thread's value of `symbol` differs from the initial one.
    pub fn is_modified(&self, symbol: &StaticSymbol) -> bool {
        *self.read_variable(symbol) != self.template[self.locate_variable(symbol)]
    }

    /// Makes the current thread's value of `symbol` the initial one.
    pub fn adopt_initial_value(&mut self, symbol: &StaticSymbol) {
        let (range, value) = (self.locate_variable(symbol), self.read_variable(symbol).to_vec());
        self.template[range].copy_from_slice(&value);
    }

    /// Whether `address` is in a shared variable of the current thread.
    pub fn is_shared(&self, address: usize) -> bool {
        let offset = address.wrapping_sub(self.get_thread(self.current).block_address);
        self.shared_symbols.iter().any(|symbol| self.locate_variable(symbol).contains(&offset))
    }

    pub fn create_thread(&mut self, process: ProcessSlot) -> ThreadSlot {
        if self.threads.is_empty() {
            self.threads.push(self.get_thread(ThreadSlot::TEST));
        }
        let is_inherited = self.get_thread(self.current).process == process;
        let float_mode = if is_inherited { FloatMode::get_current() } else { self.initial_float_mode };
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            let layout = Layout::from_size_align(self.template.len(), self.alignment).expect("glibc's layout is valid");
            // SAFETY: the size is not zero. The guard's allocator never returns null.
            let block_address = unsafe { alloc(layout) }.expose_provenance();
            self.threads.push(Thread { block_address, process, float_mode });
            ThreadSlot(self.threads.len() as u32 - 1)
        });
        let block_address = self.get_thread(slot).block_address;
        self.threads[slot.0 as usize] = Thread { block_address, process, float_mode };
        let distance = block_address.wrapping_sub(self.get_thread(ThreadSlot::TEST).block_address);
        // SAFETY: the block is unused, and has the size and alignment of the template's.
        unsafe {
            self.template.as_ptr().copy_to_nonoverlapping(block_address as *mut u8, self.template.len());
            for pointer in self.pointer_offsets.iter().map(|offset| (block_address + offset) as *mut usize) {
                *pointer = (*pointer).wrapping_add(distance);
            }
            ((block_address + self.thread_id_offset) as *mut u32).write(self.next_thread_id);
        }
        self.next_thread_id += 1;
        slot
    }

    /// Returns the process of `thread`.
    pub fn free_thread(&mut self, thread: ThreadSlot) -> ProcessSlot {
        assert!(thread != self.current && thread != ThreadSlot::TEST, "{thread:?} is in use");
        self.free_slots.push(thread);
        std::mem::replace(&mut self.threads[thread.0 as usize].process, ProcessSlot::TEST)
    }

    /// Moves the shared variables to `incoming`. Returns a constant one that the current thread has modified.
    #[inline(never)]
    pub fn transfer_variables(&mut self, incoming: ThreadSlot) -> Option<&'static StaticSymbol> {
        for symbol in &self.shared_symbols {
            // SAFETY: the variable is inside both blocks, and no code runs on the current thread until it moves back.
            unsafe { self.get_address(self.current, symbol).copy_to(self.get_address(incoming, symbol), symbol.size) };
        }
        self.constant_symbols.iter().copied().find(|symbol| self.is_modified(symbol))
    }

    /// Returns the process of `incoming`.
    #[inline]
    pub fn switch_thread(&mut self, incoming: ThreadSlot) -> ProcessSlot {
        let outgoing_mode = FloatMode::get_current();
        if let Some(outgoing) = self.threads.get_mut(self.current.0 as usize) {
            outgoing.float_mode = outgoing_mode;
        }
        self.current = incoming;
        let Thread { block_address, process, float_mode } = self.get_thread(incoming);
        if float_mode != outgoing_mode {
            float_mode.make_current();
        }
        let pointer = block_address + self.pointer_offset;
        // SAFETY: the block is a relocated copy of a valid one, and stays allocated. `Isolation` states the callers' rule.
        unsafe {
            #[cfg(target_arch = "x86_64")]
            crate::sys::kernel::set_fs_base(pointer, self.has_fsgsbase);
            #[cfg(target_arch = "aarch64")]
            asm!("msr tpidr_el0, {}", in(reg) pointer, options(nostack, preserves_flags));
        }
        process
    }
}
