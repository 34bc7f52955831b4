//! The reading at which the monotonic clocks start. All hosts share it, so that their instants are comparable.

use super::Timeline;
use crate::rng::Rng;
use relaysim_model::format_virtual_time;

const MILLISECOND_NS: u64 = 1_000_000;
const MIN_UPTIME_MS: u64 = 10_000;
const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// A signed counter wraps at each odd multiple of this many units, and an unsigned one at each even multiple.
const WRAP_INTERVAL: u64 = 1 << 31;
const UNITS: [(u64, &str); 2] = [(MILLISECOND_NS, "milliseconds"), (1000, "microseconds")];

fn draw_uptime_ms(rng: &mut Rng) -> u64 {
    // From 100 ms to 205 s, with equal probability for each power of two, because the length of the run is unknown.
    let min_distance_ms = 100 << rng.draw_below(11);
    let distance_ms = rng.draw_between(min_distance_ms, 2 * min_distance_ms);
    match rng.draw_below(8) {
        // These are wraps of the microseconds too, if those are unsigned.
        0 | 1 => WRAP_INTERVAL - distance_ms,
        2 | 3 => 2 * WRAP_INTERVAL - distance_ms,
        // The first wrap of signed microseconds, and the first of unsigned ones.
        4 => rng.draw_between(1, 2) * WRAP_INTERVAL / 1000 - distance_ms,
        5 => MIN_UPTIME_MS + distance_ms,
        _ => rng.draw_between(HOUR_MS, 1000 * DAY_MS),
    }
}

impl Timeline {
    pub(crate) fn with_drawn_uptime(mut self, seed: u64) -> Self {
        self.start_uptime_ns = draw_uptime_ms(&mut Rng::from_name(seed, "uptime")) * MILLISECOND_NS;
        self
    }

    /// Returns a note if a counter of 32 bits has wrapped. Without virtual std clocks, no code can read the uptime.
    pub(crate) fn describe_clock_wrap(&self) -> Option<String> {
        UNITS.iter().filter(|_| self.has_virtual_std_clocks).find_map(|&(unit_ns, unit_name)| {
            let wrap_count = self.start_uptime_ns / (WRAP_INTERVAL * unit_ns) + 1;
            let wrap_time_ns = wrap_count * WRAP_INTERVAL * unit_ns - self.start_uptime_ns;
            let (counter_type, time) = (["u32", "i32"][wrap_count as usize % 2], format_virtual_time(wrap_time_ns));
            (wrap_time_ns <= self.clock.now_ns()).then(|| {
                format!("CLOCK_MONOTONIC as {counter_type} {unit_name} wrapped at {time}; see Sim::set_uptime")
            })
        })
    }
}
