//! Hides panics from the code under test, including those whose unwinding never finishes.

#[allow(unused_imports)]
use std::panic as __untracked;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

#[cfg(relaysim)]
unsafe extern "Rust" {
    /// `std::panicking::panic_count::GLOBAL_PANIC_COUNT`. While it is zero, `std::thread::panicking` returns false.
    #[link_name = env!("RELAYSIM_PANIC_COUNT")]
    safe static PANIC_COUNT: AtomicUsize;
}
#[cfg(not(relaysim))]
static PANIC_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Calls `body`, which must not unwind. A panic inside it calls no panic hook and poisons no lock, and
/// `std::thread::panicking` is unchanged afterwards even if the panic was never caught.
pub fn with_hidden_panics(body: &mut dyn FnMut()) {
    // With the facade of std, this shadows the `__untracked` above.
    #[allow(unused_imports)]
    use std::panic::*;
    let outer_count = PANIC_COUNT.swap(0, Relaxed);
    let outer_hook = __untracked::take_hook();
    __untracked::set_hook(Box::new(|_| PANIC_COUNT.store(0, Relaxed)));
    body();
    // `set_hook` refuses a panicking thread.
    PANIC_COUNT.store(0, Relaxed);
    __untracked::set_hook(outer_hook);
    PANIC_COUNT.store(outer_count, Relaxed);
}

/// Keeps later panics from the code under test and from the simulator, without dropping the current hook.
pub(crate) fn remove_panic_hook() {
    #[allow(unused_imports)]
    use std::panic::*;
    std::mem::forget(__untracked::take_hook());
    __untracked::set_hook(Box::new(|_| {}));
}
