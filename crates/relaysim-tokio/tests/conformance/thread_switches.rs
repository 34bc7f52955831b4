//! How often the simulator resumes a thread. Each resumption is a poll.

use std::os::fd::RawFd;
use std::time::Duration;

const DELAY: Duration = Duration::from_millis(5);

/// Counts the polls of a process whose `thread_count` threads call `thread_main`, while it sends them 100 datagrams.
fn count_polls(thread_count: usize, thread_main: fn(RawFd)) -> u64 {
    let summary = relaysim_core::run(Default::default(), |sim| {
        sim.virtualize_std();
        crate::process::add_awaited_process(sim, move || {
            let address = ([127, 0, 0, 1], 7000).into();
            let socket = relaysim_core::net::UdpSocket::bind(address).unwrap();
            let descriptor = socket.get_descriptor();
            let arguments = [descriptor as usize, libc::F_SETFL as usize, 0, 0, 0];
            // SAFETY: the call takes no pointer.
            let result = unsafe { relaysim_libc::manage_descriptor(libc::SYS_fcntl, arguments) };
            assert_eq!(result, Some(Ok(0)));
            for _ in 0..thread_count {
                let main = Box::new(move || thread_main(descriptor));
                relaysim_core::process::spawn_thread(|| (), main, 0, std::panic::Location::caller());
            }
            for _ in 0..100 {
                socket.try_send(b"x", Some(address)).unwrap();
                relaysim_core::process::sleep_thread(DELAY).unwrap();
            }
        });
    });
    assert_eq!((summary.result, summary.counters.delivery_count), (relaysim_model::RunResult::Passed, 100));
    summary.counters.poll_count
}

fn receive_datagram(descriptor: RawFd) {
    // SAFETY: the buffer has the given length.
    assert_eq!(unsafe { relaysim_libc::recv(descriptor, [0_u8].as_mut_ptr().cast(), 1, 0) }, 1);
}

#[test]
fn datagram_wakes_one_of_many_blocked_threads_once() {
    let poll_count = count_polls(64, |descriptor| {
        loop {
            receive_datagram(descriptor)
        }
    });
    assert!(poll_count < 64 + 2 * 100 + 10, "{poll_count} polls");
}

#[test]
fn yield_without_another_runnable_task_is_no_poll() {
    let poll_count = count_polls(1, |descriptor| {
        loop {
            receive_datagram(descriptor);
            (0..4).for_each(|_| relaysim_core::process::yield_thread());
        }
    });
    assert!(poll_count < 2 * 100 + 4 * 100 / 16 + 10, "{poll_count} polls");
}

#[test]
fn threads_that_spin_together_switch_at_few_yields() {
    let poll_count = count_polls(8, |_| {
        loop {
            (0..32).for_each(|_| relaysim_core::process::yield_thread());
            relaysim_core::process::sleep_thread(DELAY).unwrap();
        }
    });
    // The first yield of each thread switches, and so do about four later ones.
    assert!((2 * 800..8 * 800).contains(&poll_count), "{poll_count} polls");
}

#[test]
fn thread_that_keeps_yielding_switches_less_often_but_never_stops() {
    const ROUND_COUNT: u64 = 8000;
    let poll_count = count_process_polls(|| {
        let spawn_thread = |_| {
            let main = Box::new(|| {
                for _ in 0..ROUND_COUNT {
                    relaysim_core::process::sleep_thread(DELAY).unwrap();
                    relaysim_core::process::yield_thread();
                }
            });
            relaysim_core::process::spawn_thread(|| (), main, 0, std::panic::Location::caller()).1
        };
        for thread in [0, 1].map(spawn_thread) {
            relaysim_core::process::block_thread(thread, None).unwrap().unwrap();
        }
    });
    // A yield of a new thread would switch in each round.
    let switch_count = poll_count - 2 * ROUND_COUNT;
    assert!((ROUND_COUNT / 8..ROUND_COUNT / 3).contains(&switch_count), "{switch_count} switches");
}

fn count_process_polls(main: fn()) -> u64 {
    let summary = relaysim_core::run(Default::default(), |sim| {
        sim.virtualize_std();
        crate::process::add_awaited_process(sim, main);
    });
    assert_eq!(summary.result, relaysim_model::RunResult::Passed);
    summary.counters.poll_count
}

#[test]
fn idle_worker_wakes_few_of_many_tasks_that_block() {
    const TASK_COUNT: u64 = 1000;
    let poll_count = count_process_polls(|| {
        let runtime = relaysim_tokio::runtime::Builder::new_multi_thread().worker_threads(2).build().unwrap();
        let tasks = (0..TASK_COUNT).map(|_| runtime.spawn(async { relaysim_core::process::sleep_thread(DELAY) }));
        Vec::from_iter(tasks).into_iter().for_each(|task| _ = runtime.block_on(task).unwrap());
    });
    assert!(poll_count < 10 * TASK_COUNT, "{poll_count} polls");
}

/// The woken tasks end without a poll, so nothing but the idle executor can wake the others.
#[test]
fn tasks_get_an_idle_worker_although_the_woken_ones_have_been_aborted() {
    count_process_polls(|| {
        let runtime = relaysim_tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let local_set = relaysim_tokio::task::LocalSet::new();
        (0..500).for_each(|_| _ = local_set.spawn_local(async {}));
        runtime.block_on(async {
            let task = local_set.run_until(async {
                let task = relaysim_tokio::spawn(async { relaysim_core::process::get_context().unwrap().time_ns });
                relaysim_core::process::sleep_thread(DELAY);
                (task,)
            });
            let ((task,), end_ns) = (task.await, relaysim_core::process::get_context().unwrap().time_ns);
            drop(local_set);
            assert_eq!(task.await.unwrap(), end_ns);
        });
    });
}

#[test]
fn dropped_runtime_wakes_no_task_of_another() {
    const TASK_COUNT: u64 = 100;
    let poll_count = count_process_polls(|| {
        let runtime = relaysim_tokio::runtime::Runtime::new().unwrap();
        (0..TASK_COUNT).for_each(|_| _ = runtime.spawn(std::future::pending::<()>()));
        for _ in 0..100 {
            let runtime = relaysim_tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(async { relaysim_tokio::time::sleep(DELAY).await });
        }
    });
    assert!(poll_count < 10 * TASK_COUNT, "{poll_count} polls");
}
