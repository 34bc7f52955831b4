//! Bounds on the times of a history's entries.

use crate::History;
use itertools::Itertools;

/// The assumed limit on the time until a coordinator executes a request that it does not answer.
const MAX_REQUEST_DELAY_MS: u64 = 60_000;

pub(crate) struct Timeline {
    /// The index and the time of each response, in history order.
    response_times: Vec<(usize, u64)>,
    /// For each exchange without a response, in history order: its time, and the total demand for cores up to it.
    unanswered_exchanges: Vec<(u64, u64)>,
    /// The shortest one in any response.
    pub lease_duration_ms: u64,
}

impl Timeline {
    pub fn new(history: &History) -> Self {
        let durations =
            history.exchanges.iter().flat_map(|call| &call.response).map(|response| response.body.lease_duration);
        let mut timeline = Self {
            response_times: history.list_response_times().flatten().sorted().collect(),
            unanswered_exchanges: Vec::new(),
            lease_duration_ms: durations.min().unwrap_or_default().as_millis() as u64,
        };
        let mut core_count = 0;
        for request in history.exchanges.iter().filter(|call| call.response.is_none()).map(|call| &call.request) {
            core_count += u64::from(request.body.idle_core_count) + u64::from(request.body.prefetch_core_count);
            timeline.unanswered_exchanges.push((timeline.get_time_ms(request.index), core_count));
        }
        timeline
    }

    /// Returns the time of the last response up to `index`, which is a lower bound for a request.
    pub fn get_time_ms(&self, index: usize) -> u64 {
        let count = self.response_times.partition_point(|(response_index, _)| *response_index <= index);
        self.response_times[..count].last().map_or(0, |(_, time_ms)| *time_ms)
    }

    /// Returns the number of cores that unanswered exchanges can have got leases for between two indexes.
    pub fn count_unknown_cores(&self, start_index: usize, end_index: usize) -> u64 {
        let ([start_ms, end_ms], list) =
            ([start_index, end_index].map(|index| self.get_time_ms(index)), &self.unanswered_exchanges);
        let get_total = |count: usize| list[..count].last().map_or(0, |(_, core_count)| *core_count);
        get_total(list.partition_point(|(time_ms, _)| *time_ms <= end_ms))
            .saturating_sub(get_total(list.partition_point(|(time_ms, _)| time_ms + MAX_REQUEST_DELAY_MS < start_ms)))
    }
}
