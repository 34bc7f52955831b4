//! The file of `timerfd_create`.

use super::combine_events;
use super::{LocalFile, Message, Waiters, open_file, with_local_file};
use crate::errors::{convert_result, create_error, deny_call};
use libc::*;
use relaysim_core::net::ReceiveMode;
use relaysim_core::process::{read_std_clocks, watch_clocks};
use relaysim_core::time::{Timer, get_monotonic_ns};
use std::cell::{Cell, RefCell};
use std::io::Result;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Context;

const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;
const NEVER: u64 = u64::MAX;

struct TimerFile {
    clock: clockid_t,
    /// Its deadline is the first unread expiration.
    timer: RefCell<Timer>,
    interval_ns: Cell<u64>,
    /// How far `clock` was ahead of the monotonic clock, if the deadline follows its steps.
    offset_ns: Cell<Option<u64>>,
    waiters: Arc<Waiters>,
}

fn convert_to_nanoseconds(time: timespec) -> Result<u64> {
    match [time.tv_sec, time.tv_nsec].map(u64::try_from) {
        [Ok(seconds), Ok(nanoseconds @ ..NANOSECONDS_PER_SECOND)] => {
            Ok(seconds.saturating_mul(NANOSECONDS_PER_SECOND).saturating_add(nanoseconds))
        }
        _ => create_error(EINVAL),
    }
}

fn convert_to_timespec(time_ns: u64) -> timespec {
    timespec { tv_sec: (time_ns / NANOSECONDS_PER_SECOND) as _, tv_nsec: (time_ns % NANOSECONDS_PER_SECOND) as _ }
}

fn read_clock_ns(clock: clockid_t) -> Result<u64> {
    match (clock, read_std_clocks()) {
        (CLOCK_MONOTONIC, Some(reading)) => Ok(reading.monotonic_ns),
        (CLOCK_REALTIME, Some(reading)) => Ok(reading.wall_ns),
        (CLOCK_BOOTTIME, Some(reading)) => Ok(reading.boot_ns),
        _ => create_error(EINVAL),
    }
}

impl TimerFile {
    fn set_deadline(&self, deadline_ns: u64) {
        self.timer.replace(Timer::new(deadline_ns));
        self.schedule_wake();
    }

    /// Must follow each check that finds no expiration: after a clock fault, the timer's event can have come early.
    fn schedule_wake(&self) {
        let waker = self.waiters.clone().into();
        self.offset_ns.get().inspect(|_| watch_clocks(&waker));
        if self.timer.borrow_mut().poll_elapsed(&mut Context::from_waker(&waker)).is_ready() {
            self.waiters.wake_all();
        }
    }

    fn read_offset_ns(&self) -> Option<u64> {
        Some(read_clock_ns(self.clock).ok()?.wrapping_sub(get_monotonic_ns()))
    }

    /// Moves a future deadline against the steps of `clock` since the previous call.
    fn apply_clock_steps(&self) -> Option<()> {
        let (old_offset_ns, offset_ns) = (self.offset_ns.get()?, self.read_offset_ns()?);
        self.offset_ns.set(Some(offset_ns));
        let (deadline_ns, change_ns) = (self.timer.borrow().deadline_ns(), old_offset_ns.wrapping_sub(offset_ns));
        (change_ns != 0 && (get_monotonic_ns()..NEVER).contains(&deadline_ns))
            .then(|| self.set_deadline(deadline_ns.saturating_add_signed(change_ns.cast_signed())))
    }

    /// Returns the number of unread expirations, and the time of the next one.
    fn count_expirations(&self) -> (u64, u64) {
        self.apply_clock_steps();
        let (deadline_ns, interval_ns) = (self.timer.borrow().deadline_ns(), self.interval_ns.get());
        match get_monotonic_ns().checked_sub(deadline_ns).map(|delay_ns| delay_ns.checked_div(interval_ns)) {
            None => (0, deadline_ns),
            Some(None) => (1, NEVER),
            Some(Some(count)) => (count + 1, deadline_ns.saturating_add((count + 1) * interval_ns)),
        }
    }

    fn get_setting(&self) -> itimerspec {
        let (_, next_ns) = self.count_expirations();
        let remaining_ns = if next_ns == NEVER { 0 } else { next_ns - get_monotonic_ns() };
        itimerspec {
            it_interval: convert_to_timespec(self.interval_ns.get()),
            it_value: convert_to_timespec(remaining_ns),
        }
    }
}

impl LocalFile for TimerFile {
    fn get_events(&self) -> c_int {
        let has_expired = self.count_expirations().0 > 0;
        if !has_expired {
            self.schedule_wake();
        }
        combine_events([(EPOLLIN, has_expired)])
    }

    fn get_waiters(&self) -> &Waiters {
        &self.waiters
    }

    fn receive_data(&self, capacity: usize, _: ReceiveMode) -> Result<Message> {
        match self.count_expirations() {
            _ if capacity < size_of::<u64>() => create_error(EINVAL),
            (0, _) => {
                self.schedule_wake();
                create_error(EAGAIN)
            }
            (count, next_ns) => {
                self.set_deadline(next_ns);
                Ok(Message { payload: count.to_ne_bytes().into(), source: Vec::new() })
            }
        }
    }
}

/// `timerfd_create(2)`.
pub unsafe fn timerfd_create(clock: clockid_t, flags: c_int) -> c_int {
    let file = TimerFile {
        clock,
        timer: Timer::new(NEVER).into(),
        interval_ns: 0.into(),
        offset_ns: None.into(),
        waiters: Arc::default(),
    };
    convert_result(read_clock_ns(clock).map(|_| open_file(Rc::new(file), flags)))
}

/// `timerfd_settime(2)`.
pub unsafe fn timerfd_settime(
    descriptor: c_int,
    flags: c_int,
    setting: *const itimerspec,
    output: *mut itimerspec,
) -> c_int {
    if flags & TFD_TIMER_CANCEL_ON_SET != 0 {
        return convert_result(deny_call("timerfd_settime", format_args!("TFD_TIMER_CANCEL_ON_SET"), ""));
    }
    // SAFETY: the caller guarantees `setting`, and `output` unless it is null.
    let (setting, output) = unsafe { (setting.read(), output.as_mut()) };
    with_local_file(descriptor, |_, file: &TimerFile| {
        let (value_ns, interval_ns) =
            (convert_to_nanoseconds(setting.it_value)?, convert_to_nanoseconds(setting.it_interval)?);
        let origin_ns = if flags & TFD_TIMER_ABSTIME == 0 { 0 } else { read_clock_ns(file.clock)? };
        let delay_ns = if value_ns == 0 { NEVER } else { value_ns.saturating_sub(origin_ns) };
        output.into_iter().for_each(|output| *output = file.get_setting());
        file.interval_ns.set(interval_ns);
        let follows_steps =
            file.clock == CLOCK_BOOTTIME || file.clock == CLOCK_REALTIME && flags & TFD_TIMER_ABSTIME != 0;
        file.offset_ns.set(file.read_offset_ns().filter(|_| follows_steps));
        file.set_deadline(get_monotonic_ns().saturating_add(delay_ns));
        Ok(0)
    })
}

/// `timerfd_gettime(2)`.
pub unsafe fn timerfd_gettime(descriptor: c_int, output: *mut itimerspec) -> c_int {
    with_local_file(descriptor, |_, file: &TimerFile| {
        // SAFETY: the caller guarantees `output`.
        unsafe { output.write(file.get_setting()) };
        Ok(0)
    })
}
