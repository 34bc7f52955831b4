//! As in std. The simulator learns which code catches a panic, and when a panic hook runs.

use crate::__relaysim::get_installed_backend;
pub use std::panic::*;

/// The real functions, for the simulator's own crates, which also see this facade.
#[doc(hidden)]
pub mod __untracked {
    pub use std::panic::{catch_unwind, set_hook, take_hook};
}

type PanicHook = Box<dyn Fn(&PanicHookInfo<'_>) + Send + Sync>;

/// As in std.
pub fn catch_unwind<F: FnOnce() -> R + UnwindSafe, R>(function: F) -> std::thread::Result<R> {
    get_installed_backend().inspect(|backend| backend.change_catch_depth(1));
    let result = __untracked::catch_unwind(function);
    get_installed_backend().inspect(|backend| backend.change_catch_depth(-1));
    result
}

/// As in std.
pub fn set_hook(hook: PanicHook) {
    __untracked::set_hook(Box::new(move |info| match get_installed_backend() {
        Some(backend) => backend.call_panic_hook(&*hook, info),
        None => hook(info),
    }));
}

/// As in std.
#[must_use]
pub fn take_hook() -> PanicHook {
    let hook = __untracked::take_hook();
    // The second call returns the default hook.
    set_hook(__untracked::take_hook());
    hook
}
