//! The thread-local storage of simulated threads.
//!
//! Each has its own copy of the real thread's storage and control block, which the thread pointer register selects.

use super::thread_pointer::{self, timing};
use crate::memory::address_space::STACK;
use crate::sys::float_mode::FloatMode;
use crate::sys::kernel::call_kernel;
use relaysim_format::{ProcessSlot, StaticSymbol, ThreadSlot};
use relaysim_prefetch::load_word;
use std::alloc::{Layout, alloc};
use std::arch::asm;
use std::cell::Cell;
use std::hint::black_box;

const WORD_SIZE: usize = size_of::<usize>();
/// The offset of the thread ID in glibc's `struct pthread`. It identifies the owner of a recursive mutex.
const THREAD_ID_OFFSET: usize = if cfg!(target_arch = "x86_64") { 0x2d0 } else { 0xd0 };
const MAX_INLINE_WORD_COUNT: usize = 8;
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

/// Returns the ID that glibc stores in the mutexes of the running thread.
pub(crate) fn read_thread_id() -> u32 {
    // SAFETY: `pthread_self` returns the address of a live `struct pthread`.
    unsafe { ((libc::pthread_self() as usize + THREAD_ID_OFFSET) as *const u32).read() }
}

#[derive(Clone, Copy)]
#[repr(align(32))]
struct Thread {
    block_address: usize,
    process: ProcessSlot,
    /// It grows with each new thread.
    thread_id: u32,
    float_mode: FloatMode,
    /// A guarded variable of the workspace has differed from its initial value at a switch.
    is_stateful: bool,
    /// Its process has had another thread during its life.
    has_sibling: bool,
}

/// The bytes of a thread-local in one aligned word of a block.
pub(super) struct MaskedWord {
    pub offset: usize,
    mask: usize,
}

/// Its vectors and blocks are on the run heap, because code under test sees the address of a thread-local.
pub(super) struct Threads {
    threads: Vec<Thread>,
    pub current: ThreadSlot,
    /// The thread whose floating-point mode the processor has. It differs from `current` during an inspection.
    float_mode_owner: ThreadSlot,
    /// The offset of the thread pointer in a block.
    pub pointer_offset: usize,
    /// The variables that move to the next thread at each switch.
    pub shared_symbols: Vec<&'static StaticSymbol>,
    /// The variables that must keep their initial values.
    pub constant_symbols: Vec<&'static StaticSymbol>,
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
        thread_pointer::detect_instruction();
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
            let thread_id = read_thread_id() as usize;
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
            float_mode_owner: ThreadSlot::TEST,
            pointer_offset: read_thread_pointer() - block.start,
            shared_symbols: Vec::new(),
            constant_symbols: Vec::new(),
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
            thread_id: 0,
            float_mode: FloatMode::DEFAULT,
            is_stateful: false,
            has_sibling: false,
        };
        self.threads.get(thread.0 as usize).copied().unwrap_or_else(real_thread)
    }

    #[inline]
    pub fn prefetch_record(&self, thread: ThreadSlot) {
        relaysim_prefetch::prefetch_lines(self.threads.as_ptr().wrapping_add(thread.0 as usize), 1);
    }

    /// Returns the address of the block of `thread`, and its process.
    #[inline]
    pub fn locate_thread(&self, thread: ThreadSlot) -> (usize, ProcessSlot) {
        let Thread { block_address, process, .. } = self.get_thread(thread);
        (block_address, process)
    }

    /// Returns the offsets of `symbol` in a block.
    pub fn locate_variable(&self, symbol: &StaticSymbol) -> std::ops::Range<usize> {
        let offset = self.anchor_offset.wrapping_add(symbol.address);
        offset..offset + symbol.size
    }

    fn get_address(&self, thread: ThreadSlot, symbol: &StaticSymbol) -> *mut u8 {
        (self.get_thread(thread).block_address + self.locate_variable(symbol).start) as *mut u8
    }

    pub fn read_variable(&self, symbol: &StaticSymbol) -> &[u8] {
        self.read_thread_variable(self.current, symbol)
    }

    pub fn read_thread_variable(&self, thread: ThreadSlot, symbol: &StaticSymbol) -> &[u8] {
        // SAFETY: the variable is inside the block, and no code under test runs while `self` is borrowed.
        unsafe { std::slice::from_raw_parts(self.get_address(thread, symbol), symbol.size) }
    }

    /// Returns the thread-locals and the control block of the current thread.
    pub fn get_current_block(&mut self) -> &mut [u8] {
        let address = self.get_thread(self.current).block_address;
        // SAFETY: each block has the real one's size, and no code under test runs while `self` is borrowed.
        unsafe { std::slice::from_raw_parts_mut(address as *mut u8, STACK.end - self.real_block_address) }
    }

    pub fn count_slots(&self) -> u32 {
        self.threads.len().max(1) as u32
    }

    pub fn get_thread_id(&self, thread: ThreadSlot) -> u32 {
        self.get_thread(thread).thread_id
    }

    /// Whether `thread` is in use, and not the test's.
    pub fn is_in_host(&self, thread: ThreadSlot) -> bool {
        self.get_thread(thread).process != ProcessSlot::TEST
    }

    #[inline]
    pub fn is_stateful(&self, thread: ThreadSlot) -> bool {
        self.get_thread(thread).is_stateful
    }

    #[inline]
    pub fn has_sibling(&self, thread: ThreadSlot) -> bool {
        self.get_thread(thread).has_sibling
    }

    pub fn mark_siblings(&mut self, threads: [ThreadSlot; 2]) {
        threads.iter().for_each(|thread| self.threads[thread.0 as usize].has_sibling = true);
    }

    /// The current thread must be in a host.
    pub fn mark_stateful(&mut self) {
        self.threads[self.current.0 as usize].is_stateful = true;
    }

    /// Sets the current thread's `symbol`.
    ///
    /// # Safety
    /// `value` must be valid for the variable.
    pub unsafe fn write_variable(&mut self, symbol: &StaticSymbol, value: &[u8]) {
        // SAFETY: as in `read_variable`.
        unsafe { self.get_address(self.current, symbol).copy_from(value.as_ptr(), symbol.size.min(value.len())) }
    }

    /// Sets the first bytes of the current thread's `symbol`, which must be an integer.
    pub fn write_integer(&mut self, symbol: &StaticSymbol, value: u64) {
        // SAFETY: any bytes are an integer.
        unsafe { self.write_variable(symbol, &value.to_ne_bytes()) }
    }

    /// Whether the current thread's value of `symbol` differs from the initial one.
    pub fn is_modified(&self, symbol: &StaticSymbol) -> bool {
        self.is_modified_in_thread(self.current, symbol)
    }

    pub fn is_modified_in_thread(&self, thread: ThreadSlot, symbol: &StaticSymbol) -> bool {
        let (value, initial_value) =
            (self.read_thread_variable(thread, symbol), &self.template[self.locate_variable(symbol)]);
        // Most variables have a few words, for which a call of `memcmp` costs more than the comparison.
        let ((words, bytes), (initial_words, initial_bytes)) =
            (value.as_chunks::<WORD_SIZE>(), initial_value.as_chunks());
        if words.len() > MAX_INLINE_WORD_COUNT {
            return value != initial_value;
        }
        words.iter().zip(initial_words).any(|(word, initial)| word != initial)
            || bytes.iter().zip(initial_bytes).any(|(byte, initial)| byte != initial)
    }

    pub fn list_words(&self, symbol: &StaticSymbol) -> impl Iterator<Item = MaskedWord> {
        let range = self.locate_variable(symbol);
        assert!(range.end.next_multiple_of(WORD_SIZE) <= self.template.len(), "{} is outside the block", symbol.name);
        (range.start / WORD_SIZE * WORD_SIZE..range.end).step_by(WORD_SIZE).map(move |offset| {
            let bytes = std::array::from_fn(|index| if range.contains(&(offset + index)) { u8::MAX } else { 0 });
            MaskedWord { offset, mask: usize::from_ne_bytes(bytes) }
        })
    }

    /// Whether one of `words` differs from its initial value in the current thread.
    #[inline]
    pub fn has_modified_word(&self, words: &[MaskedWord]) -> bool {
        let (block_address, template) = (self.get_thread(self.current).block_address, self.template.as_ptr());
        // SAFETY: `list_words` has checked that each word is inside the template, which has the size of a block.
        let compare_word = |&MaskedWord { offset, mask }: &MaskedWord| unsafe {
            (load_word(block_address + offset) ^ template.add(offset).cast::<usize>().read_unaligned()) & mask
        };
        words.iter().map(compare_word).any(|changed_bits| changed_bits != 0)
    }

    /// Makes the current thread's value of `symbol` the initial one.
    pub fn adopt_initial_value(&mut self, symbol: &StaticSymbol) {
        let (range, value) = (self.locate_variable(symbol), self.read_variable(symbol).to_vec());
        self.template[range].copy_from_slice(&value);
    }

    /// Whether `address` is in a shared variable of the current thread.
    pub fn is_shared(&self, address: usize) -> bool {
        self.shared_symbols.iter().any(|symbol| self.is_in_variable(address, symbol))
    }

    /// Whether `address` is in the current thread's `symbol`.
    pub fn is_in_variable(&self, address: usize, symbol: &StaticSymbol) -> bool {
        address.wrapping_sub(self.get_address(self.current, symbol).addr()) < symbol.size
    }

    pub fn create_thread(&mut self, process: ProcessSlot) -> ThreadSlot {
        if self.threads.is_empty() {
            self.threads.push(self.get_thread(ThreadSlot::TEST));
        }
        let is_inherited = self.get_thread(self.current).process == process;
        let float_mode = if is_inherited { FloatMode::get_current() } else { self.initial_float_mode };
        let thread_id = self.next_thread_id;
        let thread =
            Thread { block_address: 0, process, thread_id, float_mode, is_stateful: false, has_sibling: false };
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            let layout = Layout::from_size_align(self.template.len(), self.alignment).expect("glibc's layout is valid");
            // SAFETY: the size is not zero. The guard's allocator never returns null.
            let block_address = unsafe { alloc(layout) }.expose_provenance();
            self.threads.push(Thread { block_address, ..thread });
            ThreadSlot(self.threads.len() as u32 - 1)
        });
        let block_address = self.get_thread(slot).block_address;
        self.threads[slot.0 as usize] = Thread { block_address, ..thread };
        let distance = block_address.wrapping_sub(self.get_thread(ThreadSlot::TEST).block_address);
        // SAFETY: the block is unused, and has the size and alignment of the template's.
        unsafe {
            self.template.as_ptr().copy_to_nonoverlapping(block_address as *mut u8, self.template.len());
            for pointer in self.pointer_offsets.iter().map(|offset| (block_address + offset) as *mut usize) {
                *pointer = (*pointer).wrapping_add(distance);
            }
            ((block_address + self.thread_id_offset) as *mut u32).write(thread_id);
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

    #[inline]
    pub fn switch_float_mode(&mut self, incoming: ThreadSlot) {
        let outgoing = std::mem::replace(&mut self.float_mode_owner, incoming);
        if outgoing == incoming {
            return;
        }
        let (outgoing_mode, incoming_mode) = (FloatMode::get_current(), self.get_thread(incoming).float_mode);
        if let Some(outgoing) = self.threads.get_mut(outgoing.0 as usize) {
            outgoing.float_mode = outgoing_mode;
        }
        if incoming_mode != outgoing_mode {
            incoming_mode.make_current(outgoing_mode);
        }
    }

    /// Returns the process of `incoming`. `TIMING` is one of [`timing`].
    #[inline(always)]
    pub fn switch_thread<const TIMING: u8>(&mut self, incoming: ThreadSlot) -> ProcessSlot {
        self.current = incoming;
        let (block_address, process) = self.locate_thread(incoming);
        // SAFETY: the block is a relocated copy of a valid one, and stays allocated. `Isolation` states the callers' rule.
        unsafe { thread_pointer::set_pointer::<TIMING>(block_address + self.pointer_offset) };
        process
    }

    /// Writes the thread pointer, if a switch has deferred that.
    #[inline]
    pub fn complete_switch(&mut self) {
        self.switch_thread::<{ timing::IF_PENDING }>(self.current);
    }
}
