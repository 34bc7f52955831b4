//! The signal handlers that signal-hook, ctrlc and other users of the `libc` crate install.

use crate::errors::{convert_result, create_error, fail_unsupported};
use crate::local::get_tables;
use libc::{EINVAL, SIG_BLOCK, SIG_DFL, SIG_IGN, SIG_SETMASK, SIG_UNBLOCK};
use libc::{
    SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXFSZ, c_int, c_long, c_void, sighandler_t, siginfo_t,
    sigset_t,
};
use relaysim_core::process::get_process_index;
use relaysim_core::signal::{
    SignalListener, block_interruptibly, has_listened_for, has_runtime_listener, interrupt_receiver,
};
use relaysim_core::signal::{
    get_signal_mask, notify_listeners, notify_runtime_listeners, postpone_blocked_signal, set_signal_mask,
    terminate_process,
};
use std::collections::btree_map::Entry;
use std::future::poll_fn;
use std::mem::{transmute, zeroed};

const DELIVERABLE_SIGNALS: [c_int; 7] = [SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGTERM, SIGXFSZ];

/// A handler without `SA_SIGINFO` ignores the further arguments.
type Handler = unsafe extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

/// Whether a fault or a limit can send `number` to the caller's process. The guard ignores other handlers.
pub(crate) fn is_deliverable(number: c_int) -> bool {
    DELIVERABLE_SIGNALS.contains(&number) && get_process_index() != 0
}

/// Stands for the handler of tokio, which calls the previous one.
unsafe extern "C" fn handle_runtime_signal(number: c_int, info: *mut siginfo_t, context: *mut c_void) {
    let handler = get_tables().chained_handlers.borrow().get(&number).copied();
    if let Some(handler) = handler.filter(|handler| ![SIG_DFL, SIG_IGN].contains(handler)) {
        // SAFETY: the process installed this function as a handler.
        unsafe { transmute::<sighandler_t, Handler>(handler)(number, info, context) }
    }
    notify_runtime_listeners(number);
}

/// Returns the action of the signal `number`. The first listener of tokio has replaced an earlier one.
fn get_action(number: c_int) -> libc::sigaction {
    // SAFETY: zeros are the default action.
    let default_action: libc::sigaction = unsafe { zeroed() };
    let stored_action = get_tables().signal_actions.borrow().get(&number).copied();
    if !has_runtime_listener(number) {
        return stored_action.unwrap_or(default_action);
    }
    let (sa_sigaction, sa_flags) =
        (handle_runtime_signal as Handler as sighandler_t, libc::SA_RESTART | libc::SA_SIGINFO);
    let (runtime_action, tables) = (libc::sigaction { sa_sigaction, sa_flags, ..default_action }, get_tables());
    if let Entry::Vacant(entry) = tables.chained_handlers.borrow_mut().entry(number) {
        entry.insert(stored_action.unwrap_or(default_action).sa_sigaction);
        tables.signal_actions.borrow_mut().entry(number).and_modify(|action| *action = runtime_action);
        return runtime_action;
    }
    stored_action.unwrap_or(runtime_action)
}

/// `sigaction(2)`. Its mask has no effect, and of its flags only `SA_RESETHAND` and `SA_RESTART` have.
pub(crate) unsafe fn sigaction(number: c_int, action: *const libc::sigaction, output: *mut libc::sigaction) -> c_int {
    let old_action = get_action(number);
    // SAFETY: each pointer is null or valid.
    unsafe {
        if let Some(&action) =
            action.as_ref().filter(|action| action.sa_sigaction != SIG_DFL || has_listened_for(number))
            && get_tables().signal_actions.borrow_mut().insert(number, action).is_none()
        {
            relaysim_core::task::spawn_parallel(deliver_signals(number, SignalListener::for_action(number)));
        }
        if !output.is_null() {
            output.write(old_action);
        }
    }
    0
}

/// `signal(2)`.
pub(crate) unsafe fn signal(number: c_int, handler: sighandler_t) -> sighandler_t {
    // SAFETY: zeros are the default action, and both pointers refer to one.
    unsafe {
        let mut old_action = zeroed();
        sigaction(
            number,
            &libc::sigaction { sa_sigaction: handler, sa_flags: libc::SA_RESTART, ..zeroed() },
            &mut old_action,
        );
        old_action.sa_sigaction
    }
}

/// `pthread_sigmask(3)`.
pub(crate) unsafe fn pthread_sigmask(operation: c_int, set: *const sigset_t, output: *mut sigset_t) -> c_int {
    let blocked = get_signal_mask();
    // SAFETY: each pointer is null or valid.
    let (set, output) = unsafe { (set.cast::<u64>().as_ref().copied(), output.cast::<u64>().as_mut()) };
    output.into_iter().for_each(|output| *output = blocked);
    let mask = match (operation, set) {
        (_, None) => return 0,
        (SIG_BLOCK, Some(set)) => blocked | set,
        (SIG_UNBLOCK, Some(set)) => blocked & !set,
        (SIG_SETMASK, Some(set)) => set,
        _ => return EINVAL,
    };
    set_signal_mask(mask, |number| _ = raise(number));
    0
}

/// `sigprocmask(2)`.
pub(crate) unsafe fn sigprocmask(operation: c_int, set: *const sigset_t, output: *mut sigset_t) -> c_int {
    // SAFETY: both functions have the same contract.
    match unsafe { pthread_sigmask(operation, set, output) } {
        0 => 0,
        code => convert_result(create_error(code)),
    }
}

/// Serves C's `sigaction` or `pthread_sigmask`, given the number of its system call. The error is an `errno` value.
pub unsafe fn manage_signals(number: c_long, [first, second, third]: [usize; 3]) -> Option<Result<usize, c_int>> {
    // SAFETY: the caller guarantees the arguments.
    let code = unsafe {
        match number {
            libc::SYS_rt_sigaction if is_deliverable(first as _) => sigaction(first as _, second as _, third as _),
            libc::SYS_rt_sigprocmask if get_process_index() != 0 => {
                pthread_sigmask(first as _, second as _, third as _)
            }
            _ => return None,
        }
    };
    Some(if code == 0 { Ok(0) } else { Err(code) })
}

/// `raise(3)`. A default action that no fault has caused is a crash, which the guard reports.
pub(crate) fn raise(number: c_int) -> c_int {
    unsafe extern "C" {
        fn raise(number: c_int) -> c_int;
    }
    // SAFETY: the call takes no pointer.
    if raise_signal(number) { 0 } else { unsafe { raise(number) } }
}

/// Sends the signal `number` to the caller's thread. Returns false if that crashes the process.
pub fn raise_signal(number: c_int) -> bool {
    if postpone_blocked_signal(number) {
        return true;
    }
    let has_action = get_tables().signal_actions.borrow().contains_key(&number);
    get_tables().handled_signals.borrow_mut().extend(has_action.then_some(number));
    notify_listeners(number) && (!has_action || run_action(number))
}

/// Serves `pause(2)`.
pub fn wait_for_signal_handler() {
    _ = block_interruptibly(std::future::pending::<()>(), None, false);
}

/// Runs the action of the signal `number`. Returns false if it failed to end the process.
fn run_action(number: c_int) -> bool {
    let libc::sigaction { sa_sigaction: handler, sa_flags, .. } = get_action(number);
    match handler {
        SIG_IGN => {}
        SIG_DFL => {
            terminate_process(number);
            return false;
        }
        // SAFETY: the process installed this function as a handler, and `siginfo_t` consists of integers.
        _ => unsafe {
            if sa_flags & libc::SA_RESETHAND != 0 {
                signal(number, SIG_DFL);
            }
            let mut info: siginfo_t = zeroed();
            info.si_signo = number;
            transmute::<sighandler_t, Handler>(handler)(number, &mut info, std::ptr::null_mut());
            interrupt_receiver(number, sa_flags & libc::SA_RESTART != 0);
        },
    }
    true
}

/// Delivers the signal of a fault.
fn deliver_signal(number: c_int) {
    if !run_action(number) {
        fail_unsupported(format_args!("signal {number} after the removal of its handler"));
    }
}

async fn deliver_signals(number: c_int, mut listener: SignalListener) {
    loop {
        poll_fn(|context| listener.poll_receive(context)).await;
        if !get_tables().handled_signals.borrow_mut().remove(&number) {
            deliver_signal(number);
        }
    }
}
