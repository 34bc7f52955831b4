//! Counters shared by all hosts of a run, and assertions on their final values.

use std::cell::Cell;

use crate::{DELIVERY_PROBABILITY, LOSS_PROBABILITY};

#[derive(Clone, Copy, Debug)]
pub enum Counter {
    /// Datagrams sent.
    Sent,
    /// Datagrams received.
    Received,
    /// End-to-end results; each workload defines the unit.
    Completed,
    /// Expiries of a timer that detects packet loss.
    TimedOut,
    /// Starts of the host that is restarted.
    Started,
    /// Subscriptions that a relay has registered.
    Subscribed,
}

thread_local! {
    static COUNTERS: [Cell<u64>; 6] = const { [const { Cell::new(0) }; 6] };
}

#[inline]
pub fn increment_counter(counter: Counter) {
    COUNTERS.with(|counters| counters[counter as usize].update(|count| count + 1));
}

pub fn get_counter(counter: Counter) -> u64 {
    COUNTERS.with(|counters| counters[counter as usize].get())
}

#[track_caller]
pub fn assert_counter_equals(counter: Counter, expected: u64) {
    let actual = get_counter(counter);
    assert!(actual == expected, "counter {counter:?}: expected {expected}, got {actual}");
}

/// Asserts that `counter` is within five standard deviations of `mean`.
#[track_caller]
pub fn assert_counter_near(counter: Counter, mean: f64, variance: f64) {
    let (actual, tolerance) = (get_counter(counter), 5.0 * variance.sqrt());
    assert!(
        (actual as f64 - mean).abs() <= tolerance,
        "counter {counter:?}: expected {mean:.0} +/- {tolerance:.0}, got {actual}"
    );
}

/// Asserts that datagrams were lost only at the link's loss rate, so no buffer overflowed.
#[track_caller]
pub fn assert_loss_rate() {
    let sent_count = get_counter(Counter::Sent) as f64;
    assert_counter_near(Counter::Received, sent_count * DELIVERY_PROBABILITY, sent_count * LOSS_PROBABILITY);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_loss_rate(sent_count: u64, received_count: u64) {
        (0..sent_count).for_each(|_| increment_counter(Counter::Sent));
        (0..received_count).for_each(|_| increment_counter(Counter::Received));
        assert_loss_rate();
    }

    #[test]
    fn configured_loss_is_accepted() {
        check_loss_rate(10_000, 9_910);
    }

    #[test]
    #[should_panic(expected = "counter Received: expected 9900 +/- 50, got 10000")]
    fn missing_loss_is_rejected() {
        check_loss_rate(10_000, 10_000);
    }

    #[test]
    #[should_panic(expected = "counter Received: expected 9900 +/- 50, got 9800")]
    fn excess_loss_is_rejected() {
        check_loss_rate(10_000, 9_800);
    }
}
