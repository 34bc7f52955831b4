//! Selects the instructions whose cache misses the access history predicts, in a run in which all of them log.
//!
//! A model of the cache, unlike a timer, selects the same instructions on every machine.

use crate::access_record::{Access, AccessRecord};

/// The model is a direct-mapped cache of 1 MiB, as large as the L2 cache.
const CACHE_LINE_COUNT: usize = 16 << 10;
/// Training ends after this many accesses, which take about 10 s.
const MAX_ACCESS_COUNT: u64 = 1 << 30;
/// A selected site has a predicted miss per this many executions. Others would fill the records with cached lines.
const MAX_EXECUTIONS_PER_MISS: u64 = 10;
/// It also has one per this many segments.
const MAX_SEGMENTS_PER_MISS: u64 = 300;
/// With fewer predicted misses per segment, the history costs more than it saves, and no site is selected.
const MIN_MISSES_PER_SEGMENT: u64 = 1;
/// The same holds with more accesses per predicted miss, because the misses are then a small part of the time.
const MAX_ACCESSES_PER_MISS: u64 = 1000;

#[derive(Clone, Copy, Default)]
struct SiteScore {
    execution_count: u64,
    predicted_miss_count: u64,
}

pub(crate) struct SiteTraining {
    cache: Vec<u32>,
    scores: Vec<SiteScore>,
    /// The lines that the current segment has missed. Its capacity is not exceeded, so a segment allocates nothing.
    missed_lines: Vec<u32>,
    access_count: u64,
    segment_count: u64,
}

impl SiteTraining {
    pub(crate) fn new(site_count: usize) -> Self {
        Self {
            cache: vec![0; CACHE_LINE_COUNT],
            scores: vec![SiteScore::default(); site_count],
            missed_lines: Vec::with_capacity(CACHE_LINE_COUNT),
            access_count: 0,
            segment_count: 0,
        }
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.access_count >= MAX_ACCESS_COUNT
    }

    /// Adds the `accesses` of the segment with `record`, or those between two segments.
    pub(crate) fn score_accesses(&mut self, accesses: &[Access], heap_start: usize, record: Option<&mut AccessRecord>) {
        let known_lines = record.as_deref().map_or(&[][..], AccessRecord::get_lines);
        self.access_count += accesses.len() as u64;
        self.missed_lines.clear();
        for access in accesses {
            let score = &mut self.scores[access.site_index as usize];
            score.execution_count += 1;
            let Some(line) = access.find_line(heap_start) else { continue };
            let index = line.wrapping_mul(0x9e37_79b1) >> (u32::BITS - CACHE_LINE_COUNT.ilog2());
            if std::mem::replace(&mut self.cache[index as usize], line) != line
                && access.site_index != 0
                && self.missed_lines.len() < CACHE_LINE_COUNT
            {
                score.predicted_miss_count += u64::from(known_lines.contains(&line));
                self.missed_lines.push(line);
            }
        }
        self.segment_count += u64::from(record.is_some());
        // An execution whose lines were cached says nothing about the next cold one.
        if let Some(record) = record.filter(|_| !self.missed_lines.is_empty()) {
            record.add_lines(self.missed_lines.iter().copied());
        }
    }

    /// Returns the indices of the selected sites, in ascending order.
    pub(crate) fn select_sites(&self) -> Vec<u32> {
        let sites = (0..).zip(&self.scores).filter(|(_, score)| {
            score.predicted_miss_count * MAX_EXECUTIONS_PER_MISS >= score.execution_count
                && score.predicted_miss_count * MAX_SEGMENTS_PER_MISS > self.segment_count
        });
        let miss_count: u64 = sites.clone().map(|(_, score)| score.predicted_miss_count).sum();
        let is_profitable = miss_count >= MIN_MISSES_PER_SEGMENT * self.segment_count
            && miss_count * MAX_ACCESSES_PER_MISS >= self.access_count;
        sites.map(|(index, _)| index).filter(|_| is_profitable).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CACHE_LINE_SIZE;

    const SESSION_COUNT: usize = 20_000;

    /// Each session has a prefetched line, a shared one, a new one, and `state_line_count` lines of its own.
    fn train_sessions(state_line_count: impl Fn(usize) -> usize) -> Vec<u32> {
        let (mut training, mut records) = (SiteTraining::new(5), vec![AccessRecord::default(); SESSION_COUNT]);
        let create_access = |(line, site_index)| Access { address: (1 + line) * CACHE_LINE_SIZE, site_index };
        for step in 0..6 * SESSION_COUNT {
            let (session, first_line) = (step % SESSION_COUNT, 1 + step % SESSION_COUNT * 16);
            let state = (1..=state_line_count(session)).map(|offset| (first_line + offset, 4));
            let lines = [(first_line, 0), (first_line, 1), (0, 2), ((1 << 24) + step, 3)].into_iter().chain(state);
            let accesses = Vec::from_iter(lines.map(create_access));
            training.score_accesses(&accesses, CACHE_LINE_SIZE, Some(&mut records[session]));
        }
        training.select_sites()
    }

    #[test]
    fn only_a_site_that_misses_on_recurring_lines_is_selected() {
        assert_eq!(train_sessions(|_| 8), [4]);
    }

    #[test]
    fn no_site_is_selected_if_misses_are_rare_among_the_accesses() {
        let mut training = SiteTraining::new(2);
        (training.scores[1], training.segment_count) =
            (SiteScore { execution_count: 50, predicted_miss_count: 50 }, 10);
        for (access_count, expected) in [(50_000, &[1][..]), (50_001, &[])] {
            training.access_count = access_count;
            assert_eq!(training.select_sites(), expected);
        }
    }

    #[test]
    fn no_site_is_selected_if_few_segments_would_gain() {
        assert_eq!(train_sessions(|session| if session % 20 == 0 { 8 } else { 0 }), []);
    }
}
