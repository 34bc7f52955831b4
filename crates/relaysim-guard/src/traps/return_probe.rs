//! Finds the frame that contains an endless loop: the innermost one that does not return.
//!
//! Each return address on the stack is replaced with that of a stub, which counts the return and continues at the original.

use relaysim_format::StackSamples;
use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const MAX_FRAME_COUNT: usize = 4096;

/// The current address of each interrupted frame, innermost first. All but the first are return addresses.
static ADDRESSES: [AtomicUsize; MAX_FRAME_COUNT] = [const { AtomicUsize::new(0) }; MAX_FRAME_COUNT];
/// The stack slot of each of those return addresses.
static SLOTS: [AtomicUsize; MAX_FRAME_COUNT] = [const { AtomicUsize::new(0) }; MAX_FRAME_COUNT];
static FRAME_COUNT: AtomicUsize = AtomicUsize::new(0);
/// The slots from index 1 up to this one, inclusive, were replaced.
static REPLACED_COUNT: AtomicUsize = AtomicUsize::new(0);
static RETURN_COUNT: AtomicUsize = AtomicUsize::new(0);

unsafe extern "C" {
    fn _Unwind_Backtrace(callback: extern "C" fn(*mut c_void, *mut c_void) -> c_int, data: *mut c_void) -> c_int;
    fn _Unwind_GetIPInfo(context: *mut c_void, is_signal_frame: *mut c_int) -> usize;
    fn _Unwind_GetCFA(context: *mut c_void) -> usize;
}

/// It preserves every register and flag.
// SAFETY: it is entered only by a return through a replaced slot, and those return in the order of `ADDRESSES`.
#[cfg(target_arch = "x86_64")]
#[unsafe(naked)]
extern "C" fn count_return() {
    std::arch::naked_asm!(
        "push rax",
        "push rax",
        "push rcx",
        "mov rax, [rip + {count}]",
        "lea rax, [rax + 1]",
        "mov [rip + {count}], rax",
        "lea rcx, [rip + {addresses}]",
        "mov rax, [rcx + 8 * rax]",
        "mov [rsp + 16], rax",
        "pop rcx",
        "pop rax",
        "ret",
        count = sym RETURN_COUNT,
        addresses = sym ADDRESSES,
    )
}

#[cfg(not(target_arch = "x86_64"))]
extern "C" fn count_return() {}

/// Replaces the return addresses of the code that the current signal has interrupted. That code cannot unwind until
/// [`remove_probes`] is called.
pub fn install_probes() {
    extern "C" fn record_frame(context: *mut c_void, _data: *mut c_void) -> c_int {
        const CONTINUE: c_int = 0;
        const END_OF_STACK: c_int = 5;
        let (mut is_interrupted, index) = (0, FRAME_COUNT.load(Relaxed));
        // SAFETY: the unwinder passes a valid `context`.
        let (address, stack_pointer) =
            unsafe { (_Unwind_GetIPInfo(context, &mut is_interrupted), _Unwind_GetCFA(context)) };
        if address == 0 || index == MAX_FRAME_COUNT {
            return END_OF_STACK;
        }
        if index > 0 || is_interrupted != 0 {
            ADDRESSES[index].store(address, Relaxed);
            SLOTS[index].store(stack_pointer.wrapping_sub(size_of::<usize>()), Relaxed);
            FRAME_COUNT.store(index + 1, Relaxed);
        }
        CONTINUE
    }
    [&FRAME_COUNT, &REPLACED_COUNT, &RETURN_COUNT].iter().for_each(|count| count.store(0, Relaxed));
    if cfg!(target_arch = "x86_64") {
        // SAFETY: `record_frame` ignores its data pointer.
        unsafe { _Unwind_Backtrace(record_frame, std::ptr::null_mut()) };
    }
    // The frame that switches to another stack has no such slot.
    let is_replaced = |&index: &usize| replace_slot(index, ADDRESSES[index].load(Relaxed), get_stub_address());
    REPLACED_COUNT.store((1..FRAME_COUNT.load(Relaxed)).take_while(is_replaced).count(), Relaxed);
}

/// Restores the return addresses of the frames that have not returned.
pub fn remove_probes() {
    let indices = RETURN_COUNT.load(Relaxed) + 1..=REPLACED_COUNT.swap(0, Relaxed);
    for (index, address) in indices.map(|index| (index, &ADDRESSES[index])) {
        replace_slot(index, get_stub_address(), address.load(Relaxed));
    }
}

/// Returns the frames that have not returned since [`install_probes`], or `None` if the stack was too deep.
pub fn list_remaining_frames() -> Option<StackSamples> {
    let frame_count = Some(FRAME_COUNT.load(Relaxed)).filter(|&count| count < MAX_FRAME_COUNT)?;
    // A return address can belong to the line after the call.
    let mut addresses = (RETURN_COUNT.load(Relaxed)..frame_count)
        .map(|index| (ADDRESSES[index].load(Relaxed) - usize::from(index > 0)) as u64);
    Some(StackSamples { inner_addresses: [addresses.next()?].into(), outer_frames: addresses.rev().collect() })
}

fn get_stub_address() -> usize {
    (count_return as *const ()).addr()
}

/// Returns false, and changes nothing, unless the slot contains `expected`.
fn replace_slot(index: usize, expected: usize, replacement: usize) -> bool {
    let slot = std::ptr::with_exposed_provenance_mut::<usize>(SLOTS[index].load(Relaxed));
    // SAFETY: the slot is on a stack of the run, which stays mapped, and whose code is interrupted.
    unsafe {
        slot.read_unaligned() == expected && {
            slot.write_unaligned(replacement);
            true
        }
    }
}
