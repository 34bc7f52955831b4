//! The signal handlers that signal-hook, ctrlc and other users of the `libc` crate install.

use crate::errors::{convert_result, create_error, fail_unsupported};
use crate::local::{Waiters, get_tables};
use libc::{EINVAL, SIG_BLOCK, SIG_DFL, SIG_IGN, SIG_SETMASK, SIG_UNBLOCK};
use libc::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, c_int, c_void, sighandler_t, siginfo_t, sigset_t};
use relaysim_core::process::{block_thread, count_tasks, get_process_index};
use relaysim_core::signal::{SignalListener, has_listened_for, notify_listeners, terminate_process};
use relaysim_core::task::TaskGroup;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::mem::{transmute, zeroed};
use std::task::Poll;

/// The action of each signal for which the process has a listening task.
pub(crate) type ActionTable = RefCell<BTreeMap<c_int, libc::sigaction>>;

/// Bit `n - 1` of each set stands for signal `n`, as in the first word of a `sigset_t`.
#[derive(Default)]
pub(crate) struct SignalMask {
    /// The signals that every thread blocks.
    blocked: Cell<u64>,
    pending: Cell<u64>,
    /// The signals whose action `raise` has run, so that the listening task must not.
    raised: Cell<u64>,
}

#[derive(Default)]
pub(crate) struct HandlerCalls {
    count: Cell<u64>,
    waiters: Waiters,
}

const DELIVERABLE_SIGNALS: [c_int; 6] = [SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGTERM];

/// A handler without `SA_SIGINFO` ignores the further arguments.
type Handler = unsafe extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

/// Whether a fault can send `number` to the caller's process. The guard ignores the handlers of other signals.
pub(crate) fn is_deliverable(number: c_int) -> bool {
    DELIVERABLE_SIGNALS.contains(&number) && get_process_index() != 0
}

/// `sigaction(2)`. Its mask has no effect, and of its flags only `SA_RESETHAND` has.
pub(crate) unsafe fn sigaction(number: c_int, action: *const libc::sigaction, output: *mut libc::sigaction) -> c_int {
    let old_action = get_tables().signal_actions.borrow().get(&number).copied();
    // SAFETY: each pointer is null or valid, and zeros are the default action.
    unsafe {
        if let Some(&action) =
            action.as_ref().filter(|action| action.sa_sigaction != SIG_DFL || has_listened_for(number))
            && get_tables().signal_actions.borrow_mut().insert(number, action).is_none()
        {
            relaysim_core::task::spawn_parallel(deliver_signals(number, SignalListener::new(number)));
        }
        if !output.is_null() {
            output.write(old_action.unwrap_or(zeroed()));
        }
    }
    0
}

/// `signal(2)`.
pub(crate) unsafe fn signal(number: c_int, handler: sighandler_t) -> sighandler_t {
    // SAFETY: zeros are the default action, and both pointers refer to one.
    unsafe {
        let mut old_action = zeroed();
        sigaction(number, &libc::sigaction { sa_sigaction: handler, ..zeroed() }, &mut old_action);
        old_action.sa_sigaction
    }
}

/// `pthread_sigmask(3)`. Threads inherit a mask, so a signal is blocked for the process if its only thread blocks it.
pub(crate) unsafe fn pthread_sigmask(operation: c_int, set: *const sigset_t, output: *mut sigset_t) -> c_int {
    let tables = get_tables();
    let SignalMask { blocked, pending, .. } = &tables.signal_mask;
    // SAFETY: each pointer is null or valid.
    let (set, output) = unsafe { (set.cast::<u64>().as_ref().copied(), output.cast::<u64>().as_mut()) };
    output.into_iter().for_each(|output| *output = blocked.get());
    let mask = match (operation, set) {
        (_, None) => return 0,
        (SIG_BLOCK, Some(set)) => blocked.get() | set,
        (SIG_UNBLOCK, Some(set)) => blocked.get() & !set,
        (SIG_SETMASK, Some(set)) => set,
        _ => return EINVAL,
    };
    let is_only_thread =
        TaskGroup::get_current().is_none() && count_tasks() == tables.signal_actions.borrow().len() + 1;
    blocked.update(|blocked| if is_only_thread { mask } else { blocked & mask });
    for number in DELIVERABLE_SIGNALS.into_iter().filter(|&number| pending.get() & get_bit(number) != 0) {
        deliver_signal(number);
    }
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

/// `raise(3)`. A default action that no fault has caused is a crash, which the guard reports.
pub(crate) unsafe fn raise(number: c_int) -> c_int {
    unsafe extern "C" {
        fn raise(number: c_int) -> c_int;
    }
    let has_action = get_tables().signal_actions.borrow().contains_key(&number);
    if has_action {
        get_tables().signal_mask.raised.update(|raised| raised | get_bit(number));
    }
    let is_handled = notify_listeners(number) && (!has_action || run_action(number));
    // SAFETY: the call takes no pointer.
    if is_handled { 0 } else { unsafe { raise(number) } }
}

/// Serves `pause(2)`.
pub fn wait_for_signal_handler() {
    let tables = get_tables();
    let initial_count = tables.handler_calls.count.get();
    let has_only_listeners = |number: &c_int| {
        is_deliverable(*number) && has_listened_for(*number) && !tables.signal_actions.borrow().contains_key(number)
    };
    let mut listeners =
        Vec::from_iter(DELIVERABLE_SIGNALS.into_iter().filter(has_only_listeners).map(SignalListener::new));
    let handler_call = poll_fn(move |context| {
        let has_signal = listeners.iter_mut().any(|listener| listener.poll_receive(context).is_ready());
        tables.handler_calls.waiters.add_waker(context.waker());
        if has_signal || tables.handler_calls.count.get() != initial_count { Poll::Ready(()) } else { Poll::Pending }
    });
    block_thread(handler_call, None);
}

fn get_bit(number: c_int) -> u64 {
    1 << (number - 1)
}

/// Runs the action of the signal `number`, unless that is blocked. Returns false if it failed to end the process.
fn run_action(number: c_int) -> bool {
    let tables = get_tables();
    let SignalMask { blocked, pending, .. } = &tables.signal_mask;
    pending.update(|pending| pending & !get_bit(number) | blocked.get() & get_bit(number));
    let libc::sigaction { sa_sigaction: handler, sa_flags, .. } = tables.signal_actions.borrow()[&number];
    match handler {
        _ if blocked.get() & get_bit(number) != 0 => {}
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
            tables.handler_calls.count.update(|count| count + 1);
            tables.handler_calls.waiters.wake_all();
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
        let raised = &get_tables().signal_mask.raised;
        if raised.replace(raised.get() & !get_bit(number)) & get_bit(number) == 0 {
            deliver_signal(number);
        }
    }
}
