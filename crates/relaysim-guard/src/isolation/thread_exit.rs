//! The destructors of a simulated thread's thread-locals, and the C functions that register them.
//!
//! glibc would run them only when the real thread exits, and has 1,024 keys for all processes together.

use std::cell::RefCell;
use std::ffi::c_void;
use std::mem::{ManuallyDrop, take};

type Destructor = unsafe extern "C" fn(*mut c_void);

struct ThreadValue {
    /// `None` for a variable of `thread_local!` or C++.
    key: Option<libc::pthread_key_t>,
    pointer: *mut c_void,
    destructor: Option<Destructor>,
}

thread_local! {
    static VALUES: RefCell<ManuallyDrop<Vec<ThreadValue>>> = const { RefCell::new(ManuallyDrop::new(Vec::new())) };
}

/// Runs the destructors of the current thread, latest first, except those of addresses for which `is_shared` is true.
pub(super) fn run_destructors(is_shared: impl Fn(usize) -> bool) {
    while let Some(ThreadValue { pointer, destructor, .. }) = VALUES.with_borrow_mut(|values| values.pop()) {
        if let Some(destructor) = destructor.filter(|_| !pointer.is_null() && !is_shared(pointer.addr())) {
            // SAFETY: the destructor was registered with this argument, for the exit of this thread.
            unsafe { destructor(pointer) };
        }
    }
    VALUES.with_borrow_mut(|values| drop::<Vec<_>>(take(values)));
}

#[cfg(relaysim)]
mod symbols {
    use super::*;
    use crate::state::bypass_program_allocator;
    use libc::pthread_key_t;
    use std::ffi::c_int;
    use std::sync::{Mutex, MutexGuard};

    /// A program's allocator could register a destructor while the list is borrowed.
    fn extend_values(extend: impl FnOnce(&mut Vec<ThreadValue>)) {
        bypass_program_allocator(|| VALUES.with_borrow_mut(|values| extend(values)));
    }

    /// Indexed by key. A key is never reused.
    fn lock_key_destructors() -> MutexGuard<'static, Vec<Option<Destructor>>> {
        static DESTRUCTORS: Mutex<Vec<Option<Destructor>>> = Mutex::new(Vec::new());
        DESTRUCTORS.lock().expect("no holder of the lock panics")
    }

    #[unsafe(no_mangle)]
    extern "C" fn __cxa_thread_atexit_impl(destructor: Option<Destructor>, pointer: *mut c_void, _: *mut u8) -> c_int {
        super::super::with_state(|state| state.thread_local_guard.record_destructor(&state.threads, pointer.addr()));
        extend_values(|values| values.push(ThreadValue { key: None, pointer, destructor }));
        0
    }

    #[unsafe(no_mangle)]
    extern "C" fn pthread_key_create(key: &mut pthread_key_t, destructor: Option<Destructor>) -> c_int {
        let mut destructors = lock_key_destructors();
        *key = destructors.len() as pthread_key_t;
        crate::memory::heaps::with_side_heap(|| destructors.push(destructor));
        0
    }

    #[unsafe(no_mangle)]
    extern "C" fn pthread_key_delete(key: pthread_key_t) -> c_int {
        VALUES.with_borrow_mut(|values| values.retain(|value| value.key != Some(key)));
        0
    }

    #[unsafe(no_mangle)]
    extern "C" fn pthread_getspecific(key: pthread_key_t) -> *mut c_void {
        let pointer = VALUES.with_borrow(|values| Some(values.iter().find(|value| value.key == Some(key))?.pointer));
        pointer.unwrap_or_default()
    }

    #[unsafe(no_mangle)]
    extern "C" fn pthread_setspecific(key: pthread_key_t, pointer: *mut c_void) -> c_int {
        let Some(destructor) = lock_key_destructors().get(key as usize).copied() else { return libc::EINVAL };
        pthread_key_delete(key);
        // As in glibc, the destructors of keys run after those of `thread_local!`.
        extend_values(|values| values.insert(0, ThreadValue { key: Some(key), pointer, destructor }));
        0
    }
}
