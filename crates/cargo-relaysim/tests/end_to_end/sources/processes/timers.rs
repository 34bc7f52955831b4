//! `timerfd` under faults of the clock, and tokio's paused clock.

use crate::{SECOND, add_awaited_server};
use relaysim::{Fault, Sim};
use std::time::Instant;

/// Waits for three expirations of a periodic timer, in `read` or, for odd seeds, in `poll`.
fn wait_for_expirations(sim: &mut Sim, fault: Fault) {
    let uses_poll = sim.seed() % 2 == 1;
    add_awaited_server(sim, move || unsafe {
        let (start, descriptor) = (Instant::now(), libc::timerfd_create(libc::CLOCK_MONOTONIC, 0));
        let period = libc::timespec { tv_sec: 1, tv_nsec: 0 };
        libc::timerfd_settime(descriptor, 0, &libc::itimerspec { it_interval: period, it_value: period }, 0 as _);
        for _ in 0..3 {
            let mut entry = libc::pollfd { fd: descriptor, events: libc::POLLIN, revents: 0 };
            assert!(!uses_poll || libc::poll(&mut entry, 1, -1) == 1);
            assert_eq!(libc::read(descriptor, [0_u64].as_mut_ptr().cast(), 8), 8);
        }
        assert!((3000..3003).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
    });
    sim.schedule_fault(SECOND * 3 / 2, fault);
}

#[relaysim::test]
fn timer_descriptor_fires_after_a_suspension(sim: &mut Sim) {
    wait_for_expirations(sim, Fault::suspend("server", SECOND / 5));
}

#[relaysim::test]
fn timer_descriptor_follows_a_drifting_clock(sim: &mut Sim) {
    let ppm = if sim.seed() % 4 < 2 { 10_000 } else { -10_000 };
    wait_for_expirations(sim, Fault::clock_drift("server", ppm, SECOND * 6 / 5));
}

#[relaysim::test]
fn paused_clock_advances_exactly_to_each_deadline(sim: &mut Sim) {
    add_awaited_server(sim, || {
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap().block_on(async {
            let (start, mut timer) = (tokio::time::Instant::now(), Box::pin(tokio::time::sleep(SECOND)));
            assert_eq!((timer.as_mut().await, start.elapsed()).1, SECOND);
            timer.as_mut().reset(start + 2 * SECOND);
            assert_eq!((timer.await, start.elapsed()).1, 2 * SECOND);
        })
    });
}

#[relaysim::test]
fn absolute_wall_clock_timer_follows_a_step_of_the_clock(sim: &mut Sim) {
    add_awaited_server(sim, || unsafe {
        let (start, descriptor) = (std::time::Instant::now(), libc::timerfd_create(libc::CLOCK_REALTIME, 0));
        let mut setting: libc::itimerspec = std::mem::zeroed();
        libc::clock_gettime(libc::CLOCK_REALTIME, &mut setting.it_value);
        setting.it_value.tv_sec += 10;
        libc::timerfd_settime(descriptor, libc::TFD_TIMER_ABSTIME, &setting, 0 as _);
        assert_eq!((libc::read(descriptor, [0_u64].as_mut_ptr().cast(), 8), start.elapsed().as_secs()), (8, 3));
    });
    sim.schedule_fault(SECOND, Fault::clock_forward("server", 7 * SECOND, 20 * SECOND));
}
