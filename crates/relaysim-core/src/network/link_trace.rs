//! A recording of a link's rate, delay and loss, which repeats.

/// The limit of virtual time in a queue.
const MAX_VALUE: u128 = 1 << 61;

/// The bytes that the link can have sent by a time.
#[derive(Clone, Copy)]
pub(super) struct CapacityPoint {
    pub(super) time_ns: u64,
    pub(super) byte_count: u64,
}

/// The delay and loss from the [`CapacityPoint`] with the same index to the next.
pub(super) struct Conditions {
    delay_ns: u64,
    loss_probability: f64,
    /// The latest arrival of an earlier packet of the cycle, since its start.
    min_arrival_ns: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Trace {
    /// Ascending. The first is zero, and the last has the period and a nonzero count.
    points: &'static [CapacityPoint],
    /// If it is empty, the capacity arrives at the points, as in mahimahi. Otherwise the rate between them is constant.
    conditions: &'static [Conditions],
    /// How long after the end of a cycle its last packet arrives.
    overrun_ns: u64,
    /// The position in the trace at virtual time 0.
    offset_ns: u64,
}

impl Trace {
    /// `conditions` has no item, or the delay and the loss probability of each interval between `points`.
    pub(super) fn new(points: Vec<CapacityPoint>, conditions: Vec<(u64, f64)>) -> Self {
        let mut latest_ns = 0;
        let conditions = points[1..].iter().zip(conditions).map(|(end, (delay_ns, loss_probability))| {
            let min_arrival_ns = latest_ns;
            latest_ns = latest_ns.max(end.time_ns + delay_ns);
            Conditions { delay_ns, loss_probability, min_arrival_ns }
        });
        let conditions = Vec::from_iter(conditions).leak();
        let overrun_ns = latest_ns.saturating_sub(points[points.len() - 1].time_ns);
        Self { points: Box::leak(points.into()), conditions, overrun_ns, offset_ns: 0 }
    }

    pub(super) fn with_offset(self, offset_ns: u64) -> Self {
        Self { offset_ns: offset_ns % self.get_end().time_ns, ..self }
    }

    fn get_end(&self) -> CapacityPoint {
        self.points[self.points.len() - 1]
    }

    /// In bits per second.
    pub(crate) fn get_mean_rate(&self) -> u64 {
        let CapacityPoint { time_ns, byte_count } = self.get_end();
        (u128::from(byte_count) * 8_000_000_000 / u128::from(time_ns)).clamp(1, MAX_VALUE) as u64
    }

    /// Returns the number of cycles before `time_ns`, its position in the next, and the index of the interval there.
    fn locate_time(&self, time_ns: u64) -> (u64, u64, usize) {
        let (trace_ns, period_ns) = (time_ns + self.offset_ns, self.get_end().time_ns);
        let position_ns = trace_ns % period_ns;
        (trace_ns / period_ns, position_ns, self.points.partition_point(|point| point.time_ns <= position_ns) - 1)
    }

    /// Returns the bytes that the link can send from the start of the trace up to and including virtual time `time_ns`.
    #[inline(never)]
    pub(super) fn count_bytes(&self, time_ns: u64) -> u64 {
        let (cycle_count, position_ns, index) = self.locate_time(time_ns);
        let [start, end] = [self.points[index], self.points[index + 1]];
        let mut byte_count =
            u128::from(cycle_count) * u128::from(self.get_end().byte_count) + u128::from(start.byte_count);
        if !self.conditions.is_empty() {
            byte_count += u128::from(end.byte_count - start.byte_count) * u128::from(position_ns - start.time_ns)
                / u128::from(end.time_ns - start.time_ns);
        }
        byte_count.min(MAX_VALUE) as u64
    }

    /// Returns the first virtual time at which [`Self::count_bytes`] reaches `byte_count`.
    #[inline(never)]
    pub(super) fn find_time_ns(&self, byte_count: u64) -> u64 {
        let (Some(byte_index), period) = (byte_count.checked_sub(1), self.get_end()) else { return 0 };
        let remaining_count = byte_index % period.byte_count + 1;
        let index = self.points.partition_point(|point| point.byte_count < remaining_count);
        let [start, end] = [self.points[index - 1], self.points[index]];
        let mut time_ns =
            u128::from(byte_index / period.byte_count) * u128::from(period.time_ns) + u128::from(end.time_ns);
        if !self.conditions.is_empty() {
            time_ns -= u128::from(end.time_ns - start.time_ns) * u128::from(end.byte_count - remaining_count)
                / u128::from(end.byte_count - start.byte_count);
        }
        (time_ns.min(MAX_VALUE) as u64).saturating_sub(self.offset_ns)
    }

    /// Returns `time_ns` plus the delay at that time, and the loss probability. No packet overtakes an earlier one.
    #[inline(never)]
    pub(super) fn apply_conditions(&self, time_ns: u64) -> (u64, f64) {
        let (cycle_count, position_ns, index) = self.locate_time(time_ns);
        self.conditions.get(index).map_or((time_ns, 0.0), |conditions| {
            let min_arrival_ns = conditions.min_arrival_ns.max(if cycle_count == 0 { 0 } else { self.overrun_ns });
            let delay_ns = conditions.delay_ns.max(min_arrival_ns.saturating_sub(position_ns));
            (time_ns + delay_ns, conditions.loss_probability)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]
        #[test]
        fn time_of_a_byte_is_the_first_that_counts_it_and_delays_keep_the_order(
            intervals in proptest::collection::vec((1..20_u64, 0..50_u64, 0..100_u64), 1..6),
            is_continuous: bool,
            offset_ns in 0..200_u64,
        ) {
            let mut points = vec![CapacityPoint { time_ns: 0, byte_count: 0 }];
            for (index, &(duration_ns, byte_count, _)) in intervals.iter().enumerate() {
                let byte_count = points[index].byte_count + byte_count.saturating_sub(10) + u64::from(index == 0);
                points.push(CapacityPoint { time_ns: points[index].time_ns + duration_ns, byte_count });
            }
            let conditions = intervals.iter().filter(|_| is_continuous).map(|&(.., delay_ns)| (delay_ns, 0.0));
            let trace = Trace::new(points, conditions.collect()).with_offset(offset_ns);
            for byte_count in 0..300 {
                let time_ns = trace.find_time_ns(byte_count);
                assert!(trace.count_bytes(time_ns) >= byte_count);
                assert!(time_ns == 0 || trace.count_bytes(time_ns - 1) < byte_count);
            }
            assert!((0..300).map(|time_ns| trace.apply_conditions(time_ns).0).is_sorted());
        }
    }
}
