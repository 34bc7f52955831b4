//! Signals that a process raises or blocks, or that no runtime is there to notice.

use crate::{SECOND, add_awaited_server, add_checking_client};
use relaysim::{Fault, HostState, Signal, Sim};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

#[relaysim::test]
fn raising_the_stop_signal_again_ends_the_process(sim: &mut Sim) {
    let start_count = HostState::<u32>::new_persistent();
    let (count, mode) = (start_count.clone(), sim.seed() % 3);
    sim.add_process("server", move || -> std::io::Result<()> {
        count.update_value(|count| *count += 1);
        match mode {
            0 => _ = signal_hook::iterator::Signals::new([libc::SIGINT])?.forever().next(),
            1 => tokio::runtime::Runtime::new()?.block_on(tokio::signal::ctrl_c())?,
            _ => unsafe {
                let (sa_sigaction, sa_flags) = (libc::raise as *const () as usize, libc::SA_RESETHAND);
                libc::sigaction(libc::SIGINT, &libc::sigaction { sa_sigaction, sa_flags, ..std::mem::zeroed() }, 0 as _);
                unreachable!("{}", libc::pause());
            },
        }
        signal_hook::low_level::emulate_default_handler(libc::SIGINT)?;
        unreachable!()
    });
    sim.schedule_fault(SECOND, Fault::stop_with_signal("server", Signal::Sigint, SECOND));
    sim.schedule_fault(3 * SECOND, Fault::signal("server", Signal::Sigint));
    add_checking_client(sim, move || assert_eq!(start_count.read_value("server", |count| *count), 3));
}

#[relaysim::test]
fn raise_calls_the_handler_before_it_returns(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let flag = Arc::<AtomicBool>::default();
        signal_hook::flag::register(libc::SIGUSR1, flag.clone()).and(signal_hook::low_level::raise(libc::SIGUSR1)).unwrap();
        assert!(flag.load(SeqCst));
    });
}

#[relaysim::test]
fn handler_waits_until_the_only_thread_unblocks_its_signal(sim: &mut Sim) {
    add_awaited_server(sim, || unsafe {
        let (flag, mut mask) = (Arc::<AtomicBool>::default(), std::mem::zeroed());
        signal_hook::flag::register(libc::SIGHUP, flag.clone()).unwrap();
        libc::sigaddset(&mut mask, libc::SIGHUP);
        libc::pthread_sigmask(libc::SIG_BLOCK, &mask, 0 as _);
        std::thread::sleep(2 * SECOND);
        assert!(!flag.load(SeqCst));
        libc::sigprocmask(libc::SIG_UNBLOCK, &mask, 0 as _);
        assert!(flag.load(SeqCst));
    });
    sim.schedule_fault(SECOND, Fault::signal("server", Signal::Sighup));
}

#[relaysim::test]
fn listener_needs_a_driven_runtime_with_io(sim: &mut Sim) {
    add_awaited_server(sim, || {
        use tokio::signal::unix::{SignalKind, signal};
        let idle_runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let mut listener = idle_runtime.block_on(async { signal(SignalKind::hangup()) }).unwrap();
        runtime.block_on(async { tokio::time::timeout(2 * SECOND, listener.recv()).await }).unwrap_err();
        idle_runtime.block_on(listener.recv());
    });
    sim.schedule_fault(SECOND, Fault::signal("server", Signal::Sighup));
}

#[relaysim::test]
fn pause_returns_after_a_handler(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let flag = Arc::<AtomicBool>::default();
        signal_hook::flag::register(libc::SIGHUP, flag.clone()).unwrap();
        assert_eq!((unsafe { libc::pause() }, std::io::Error::last_os_error().raw_os_error()), (-1, Some(libc::EINTR)));
        assert!(flag.load(SeqCst));
    });
    sim.schedule_fault(SECOND, Fault::signal("server", Signal::Sighup));
}

#[relaysim::test]
fn worker_receives_a_signal_that_main_blocks(sim: &mut Sim) {
    add_awaited_server(sim, || unsafe {
        let (flag, mut mask, _runtime) = (Arc::<AtomicBool>::default(), std::mem::zeroed(), tokio::runtime::Runtime::new());
        signal_hook::flag::register(libc::SIGHUP, flag.clone()).unwrap();
        libc::sigaddset(&mut mask, libc::SIGHUP);
        libc::pthread_sigmask(libc::SIG_BLOCK, &mask, 0 as _);
        std::thread::sleep(2 * SECOND);
        assert!(flag.load(SeqCst));
    });
    sim.schedule_fault(SECOND, Fault::signal("server", Signal::Sighup));
}

#[relaysim::test]
fn listener_of_tokio_ends_pause_and_shares_a_raised_signal(sim: &mut Sim) {
    add_awaited_server(sim, || {
        use tokio::signal::unix::{SignalKind, signal};
        let (flag, runtime) = (Arc::<AtomicBool>::default(), tokio::runtime::Runtime::new().unwrap());
        let mut listener = runtime.block_on(async { signal(SignalKind::hangup()) }).unwrap();
        unsafe { libc::pause() };
        runtime.block_on(listener.recv());
        signal_hook::flag::register(libc::SIGHUP, flag.clone()).and(signal_hook::low_level::raise(libc::SIGHUP)).unwrap();
        assert!(flag.swap(false, SeqCst));
        runtime.block_on(listener.recv());
        std::thread::sleep(SECOND);
        assert!(!flag.load(SeqCst));
    });
    sim.schedule_fault(SECOND, Fault::signal("server", Signal::Sighup));
}
