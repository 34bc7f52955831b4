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
