//! `timers`: replaces 1,000 armed timers per 1 ms sleep while 1,000,000 others stay armed.
//!
//! `Counter::Completed` counts the timers that were armed and cancelled.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use bench_scenario::counters::*;
use bench_scenario::rng::Rng;
use bench_scenario::*;

use crate::backend::sleep;

const PENDING_TIMER_COUNT: usize = 1_000_000;
const BATCH_SIZE: u64 = 1_000;
const BATCHES_PER_SECOND: u64 = 1_000;
/// The first pending timer expires at 100 s, and a 1 ms sleep may take two 1 ms ticks.
const MAX_RUN_LENGTH: u64 = 49;

pub fn build_scenario(run_length: u64) -> Scenario {
    assert!(run_length <= MAX_RUN_LENGTH, "run_length of `timers` must be at most {MAX_RUN_LENGTH}, got {run_length}");
    let batch_count = run_length * BATCHES_PER_SECOND;
    let verify_counters = move || assert_counter_equals(Counter::Completed, batch_count * BATCH_SIZE);
    Scenario::new(1, LinkModel::Lossy, move |_| replace_timers(batch_count), verify_counters)
}

/// Polls `timer` once, so that the runtime registers it.
async fn arm_timer(mut timer: Pin<&mut impl Future>) {
    let result = poll_fn(|context| Poll::Ready(timer.as_mut().poll(context))).await;
    assert!(result.is_pending(), "timer expired on its first poll");
}

async fn replace_timers(batch_count: u64) {
    let mut rng = Rng(2);
    let mut pending_timers = Vec::with_capacity(PENDING_TIMER_COUNT);
    for _ in 0..PENDING_TIMER_COUNT {
        let mut timer = Box::pin(sleep(Duration::from_nanos(100 * SECOND + rng.draw_below(500 * SECOND))));
        arm_timer(timer.as_mut()).await;
        pending_timers.push(timer);
    }
    let mut batch: Vec<_> = (0..BATCH_SIZE).map(|_| Box::pin(None)).collect();
    sleep(Duration::from_millis(1)).await;
    for _ in 0..batch_count {
        for timer in &mut batch {
            timer.set(Some(sleep(Duration::from_nanos(100 * MILLISECOND + rng.draw_below(100 * MILLISECOND)))));
            arm_timer(timer.as_mut().as_pin_mut().unwrap()).await;
            increment_counter(Counter::Completed);
        }
        sleep(Duration::from_millis(1)).await;
    }
    drop(batch);
    // Passing every cancelled deadline includes the cost of lazy removal.
    sleep(Duration::from_millis(201)).await;
    std::mem::forget(pending_timers);
}
