//! Signals that a process raises or blocks, or that no runtime is there to notice.

use crate::{SECOND, add_awaited_server, add_checking_client};
use relaysim::{Fault, HostState, Signal, Sim};
use std::net::{TcpListener, TcpStream, UdpSocket};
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

fn change_mask(operation: i32, number: i32) {
    unsafe {
        let mut mask = std::mem::zeroed();
        libc::sigaddset(&mut mask, number);
        libc::pthread_sigmask(operation, &mask, 0 as _);
    }
}

/// Sends `SIGHUP` to the server once per second.
fn schedule_hangups(sim: &mut Sim) {
    (1..20).for_each(|index| sim.schedule_fault(index * SECOND, Fault::signal("server", Signal::Sighup)));
}

fn assert_interrupted<T: std::fmt::Debug>(result: std::io::Result<T>) {
    assert_eq!(result.unwrap_err().kind(), std::io::ErrorKind::Interrupted);
}

#[relaysim::test]
fn handler_with_restart_interrupts_only_polling_sleeps_and_calls_with_a_timeout(sim: &mut Sim) {
    let uses_tokio = sim.seed() % 2 == 0;
    add_awaited_server(sim, move || unsafe {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        match uses_tokio {
            true => _ = runtime.block_on(async { tokio::signal::unix::signal(libc::SIGHUP.into()) }).unwrap(),
            false => _ = signal_hook::flag::register(libc::SIGHUP, Arc::default()).unwrap(),
        }
        let check_result = |result| if result == -1 { Err(std::io::Error::last_os_error()) } else { Ok(result) };
        let mut duration = libc::timespec { tv_sec: 3, tv_nsec: 0 };
        assert_interrupted(check_result(libc::poll(0 as _, 0, 2000)));
        assert_interrupted(check_result(libc::epoll_wait(libc::epoll_create1(0), &mut std::mem::zeroed(), 1, 2000)));
        assert_interrupted(check_result(libc::nanosleep(&duration, &mut duration)));
        assert_eq!(duration.tv_sec, 2);

        let (socket, listener) = (UdpSocket::bind("127.0.0.1:7").unwrap(), TcpListener::bind("127.0.0.1:7").unwrap());
        assert_interrupted(socket.set_read_timeout(Some(2 * SECOND)).and(socket.recv(&mut [0])));
        std::thread::spawn(|| {
            assert_eq!(libc::poll(0 as _, 0, 2500), 0, "only the main thread receives the signal");
            UdpSocket::bind("127.0.0.1:0")?.send_to(b"x", "127.0.0.1:7").and(TcpStream::connect("127.0.0.1:7"))
        });
        socket.set_read_timeout(None).and(socket.recv(&mut [0])).and(listener.accept()).unwrap();
    });
    schedule_hangups(sim);
}

#[relaysim::test]
fn handler_without_restart_interrupts_the_calls_that_std_does_not_repeat(sim: &mut Sim) {
    add_awaited_server(sim, || unsafe {
        extern "C" fn handle_signal(_: i32) {}
        let action = libc::sigaction { sa_sigaction: handle_signal as *const () as usize, ..std::mem::zeroed() };
        libc::sigaction(libc::SIGHUP, &action, 0 as _);
        let (listener, start) = (TcpListener::bind("127.0.0.1:7").unwrap(), std::time::Instant::now());
        std::thread::sleep(5 * SECOND / 2);
        assert_eq!(start.elapsed().as_millis(), 2501);
        let _peer = std::thread::spawn(|| (std::thread::sleep(2 * SECOND), TcpStream::connect("127.0.0.1:7")));
        assert_interrupted(listener.accept().unwrap().0.peek(&mut [0]));
        libc::signal(libc::SIGHUP, libc::SIG_IGN);
        assert_eq!(libc::poll(0 as _, 0, 2000), 0);
    });
    schedule_hangups(sim);
}

#[relaysim::test]
fn signal_that_every_thread_blocks_waits_for_one_to_unblock_it(sim: &mut Sim) {
    add_awaited_server(sim, || {
        let flag = Arc::<AtomicBool>::default();
        signal_hook::flag::register(libc::SIGHUP, flag.clone()).unwrap();
        let thread = std::thread::spawn(move || {
            change_mask(libc::SIG_BLOCK, libc::SIGHUP);
            std::thread::sleep(3 * SECOND / 2);
            assert!(!flag.load(SeqCst));
            change_mask(libc::SIG_UNBLOCK, libc::SIGHUP);
            assert!(flag.load(SeqCst));
            assert_eq!(unsafe { libc::poll(0 as _, 0, 2000) }, -1);
        });
        change_mask(libc::SIG_BLOCK, libc::SIGHUP);
        assert_eq!(unsafe { libc::poll(0 as _, 0, 5000) }, 0);
        thread.join().unwrap();
    });
    schedule_hangups(sim);
}

#[relaysim::test]
fn mask_that_workers_inherit_delays_a_listener_and_a_default_action(sim: &mut Sim) {
    let has_survived = HostState::<bool>::new_persistent();
    let state = has_survived.clone();
    crate::add_server(sim, move || {
        _ = [libc::SIGHUP, libc::SIGTERM].map(|number| change_mask(libc::SIG_BLOCK, number));
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let mut listener = tokio::signal::unix::signal(libc::SIGHUP.into()).unwrap();
            tokio::time::timeout(2 * SECOND, listener.recv()).await.unwrap_err();
            change_mask(libc::SIG_UNBLOCK, libc::SIGHUP);
            listener.recv().await;
        });
        state.update_value(|has_survived| *has_survived = true);
        change_mask(libc::SIG_UNBLOCK, libc::SIGTERM);
        unreachable!("SIGTERM was pending");
    });
    sim.schedule_fault(SECOND, Fault::signal("server", Signal::Sighup));
    sim.schedule_fault(SECOND, Fault::stop("server", 9 * SECOND));
    add_checking_client(sim, move || assert!(has_survived.read_value("server", |has_survived| *has_survived)));
}

#[relaysim::test]
fn signal_that_precedes_its_handler_can_be_raised_again(sim: &mut Sim) {
    crate::add_server(sim, || {
        (change_mask(libc::SIG_BLOCK, libc::SIGTERM), std::thread::sleep(2 * SECOND));
        let mut signals = signal_hook::iterator::Signals::new([libc::SIGTERM]).unwrap();
        change_mask(libc::SIG_UNBLOCK, libc::SIGTERM);
        signal_hook::low_level::emulate_default_handler(signals.forever().next().unwrap()).unwrap();
    });
    sim.schedule_fault(SECOND, Fault::stop("server", 9 * SECOND));
    add_checking_client(sim, || ());
}

#[relaysim::test]
fn handler_and_mask_of_c_apply(sim: &mut Sim) {
    unsafe extern "C" {
        fn signal(number: i32, handler: extern "C" fn(i32)) -> usize;
        fn pthread_sigmask(operation: i32, set: *const libc::sigset_t, output: *mut libc::sigset_t) -> i32;
    }
    extern "C" fn create_file(_: i32) {
        std::fs::write("reloaded", "").unwrap();
    }
    add_awaited_server(sim, || unsafe {
        let (mut mask, mut old_mask) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigfillset(&mut mask);
        assert_eq!([signal(libc::SIGHUP, create_file), signal(libc::SIGSEGV, create_file)], [libc::SIG_DFL; 2]);
        assert_eq!(pthread_sigmask(libc::SIG_BLOCK, &mask, &mut old_mask), 0);
        std::thread::sleep(2 * SECOND);
        assert!(!std::fs::exists("reloaded").unwrap());
        assert_eq!(pthread_sigmask(libc::SIG_SETMASK, &old_mask, 0 as _), 0);
        assert!(std::fs::exists("reloaded").unwrap());
    });
    sim.schedule_fault(SECOND, Fault::signal("server", Signal::Sighup));
}

#[relaysim::test]
fn restored_or_chained_action_keeps_the_listener_of_tokio(sim: &mut Sim) {
    unsafe extern "C" {
        fn signal(number: i32, handler: usize) -> usize;
    }
    extern "C" fn create_file(_: i32) {
        std::fs::write("handled", "").unwrap();
    }
    let (mode, handler) = (sim.seed() % 3, create_file as *const () as usize);
    let restore_action = move || unsafe { signal(libc::SIGINT, signal(libc::SIGINT, handler)) };
    add_awaited_server(sim, move || {
        match mode {
            0 => _ = restore_action(),
            1 => _ = unsafe { signal(libc::SIGINT, handler) },
            _ => {}
        }
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let mut listener = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::interrupt()).unwrap();
            if mode > 0 {
                restore_action();
            }
            listener.recv().await;
            tokio::time::sleep(SECOND).await;
        });
        assert_eq!(std::fs::exists("handled").unwrap(), mode == 1);
    });
    sim.schedule_fault(SECOND, Fault::signal("server", Signal::Sigint));
}

/// signal-hook calls the handler that it has replaced.
#[relaysim::test]
fn listener_of_tokio_gets_a_signal_only_through_its_handler(sim: &mut Sim) {
    extern "C" fn ignore_signal(_: i32) {}
    let mode = sim.seed() % 3;
    add_awaited_server(sim, move || {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let mut listener = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::terminate()).unwrap();
            match mode {
                0 => _ = unsafe { libc::signal(libc::SIGTERM, libc::SIG_IGN) },
                1 => _ = unsafe { libc::signal(libc::SIGTERM, ignore_signal as *const () as usize) },
                _ => _ = signal_hook::flag::register(libc::SIGTERM, Arc::default()).unwrap(),
            }
            assert_eq!(tokio::time::timeout(2 * SECOND, listener.recv()).await.is_ok(), mode == 2);
            unsafe { libc::raise(libc::SIGTERM) };
            assert_eq!(tokio::time::timeout(SECOND, listener.recv()).await.is_ok(), mode == 2);
            assert!(tokio::time::timeout(SECOND, listener.recv()).await.is_err());
        });
    });
    sim.schedule_fault(SECOND, Fault::signal("server", Signal::Sigterm));
}
