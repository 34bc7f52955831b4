//! The cache lines that one segment has accessed in its latest executions.

use crate::{CACHE_LINE_SIZE, prefetch_line};

const CAPACITY: usize = 31;
/// It exceeds the lines of a record and the new lines of one update together, so a probe finds a vacant entry.
const TABLE_LENGTH: usize = 256;

/// An entry of the log. The build's stubs write it.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Access {
    /// The address of the instruction's memory operand.
    pub address: usize,
    /// The index of the instruction among those that log, or 0 for a prefetch.
    pub site_index: u32,
}

impl Access {
    /// Returns the index of the cache line, unless it precedes `heap_start`, which is not 0, or exceeds 32 bits.
    #[inline(always)]
    pub(crate) fn find_line(self, heap_start: usize) -> Option<u32> {
        u32::try_from(self.address / CACHE_LINE_SIZE).ok().filter(|_| self.address >= heap_start)
    }
}

/// Each line is in one of four levels. It enters level 2, moves to level 0 when it is accessed again, and moves one level
/// down in each execution that does not access it. All levels but the last are prefetched.
#[derive(Clone, Copy, Default)]
#[repr(C, align(128))]
pub(crate) struct AccessRecord {
    /// The end of each level in `lines`.
    level_ends: [u8; 4],
    lines: [u32; CAPACITY],
}

impl AccessRecord {
    #[inline(always)]
    pub(crate) fn get_predicted_lines(&self) -> &[u32] {
        &self.lines[..self.level_ends[2].into()]
    }

    pub(crate) fn get_lines(&self) -> &[u32] {
        &self.lines[..self.level_ends[3].into()]
    }

    #[inline(never)]
    pub(crate) fn prefetch_predicted_lines(&self) {
        for &line in self.get_predicted_lines() {
            prefetch_line((line as usize * CACHE_LINE_SIZE) as *const u8);
        }
    }

    /// Adds an execution that has accessed `lines`, none of which is 0. Lines of the last levels can be dropped.
    pub(crate) fn add_lines(&mut self, lines: impl Iterator<Item = u32>) {
        let (old, mut table) = (*self, LineTable::default());
        old.get_lines().iter().for_each(|&line| table.lines[table.find_index(line)] = line);
        let (mut length, mut new_lines, mut new_count) = (0, [0; CAPACITY], 0);
        for line in lines {
            let index = table.find_index(line);
            if table.lines[index] == 0 && new_count < CAPACITY {
                (table.lines[index], new_lines[new_count], new_count) = (line, line, new_count + 1);
            } else if table.lines[index] != 0 && !table.is_accessed[index] {
                (self.lines[length], length) = (line, length + 1);
            }
            table.is_accessed[index] = true;
        }
        self.level_ends[0] = length as u8;
        for level in 1..self.level_ends.len() {
            let start = level.checked_sub(2).map_or(0, |level| old.level_ends[level]);
            let old_lines = old.lines[start.into()..old.level_ends[level - 1].into()].iter();
            let aged_lines = old_lines.filter(|&&line| !table.is_accessed[table.find_index(line)]);
            let new_lines = &new_lines[..if level == 2 { new_count } else { 0 }];
            for &line in new_lines.iter().chain(aged_lines).take(CAPACITY - length) {
                (self.lines[length], length) = (line, length + 1);
            }
            self.level_ends[level] = length as u8;
        }
    }
}

/// A hash set with linear probing, in which 0 is vacant.
struct LineTable {
    lines: [u32; TABLE_LENGTH],
    is_accessed: [bool; TABLE_LENGTH],
}

impl Default for LineTable {
    fn default() -> Self {
        Self { lines: [0; _], is_accessed: [false; _] }
    }
}

impl LineTable {
    #[inline(always)]
    fn find_index(&self, line: u32) -> usize {
        let mut index = (line.wrapping_mul(0x9e37_79b1) >> (u32::BITS - TABLE_LENGTH.ilog2())) as usize;
        while self.lines[index] != line && self.lines[index] != 0 {
            index = (index + 1) % TABLE_LENGTH;
        }
        index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_line_stays_predicted_longer_than_a_new_one() {
        let mut record = AccessRecord::default();
        let executions: [(&[u32], &[u32]); 7] = [
            (&[1, 2, 1], &[1, 2]),
            (&[3, 2, 2], &[2, 3]),
            (&[1, 4], &[1, 2, 4]),
            (&[], &[1, 2]),
            (&[], &[1]),
            (&[2], &[2]),
            (&[], &[2]),
        ];
        for (lines, expected) in executions {
            record.add_lines(lines.iter().copied());
            assert_eq!(record.get_predicted_lines(), expected, "{lines:?}");
        }
    }

    #[test]
    fn new_lines_do_not_displace_repeated_ones() {
        let mut record = AccessRecord::default();
        (0..2).for_each(|_| record.add_lines(1..=20));
        for start in [1000, 2000, 3000] {
            record.add_lines((start..start + 500).chain(1..=20));
            assert_eq!(record.get_predicted_lines(), Vec::from_iter((1..=20).chain(start..start + 11)));
        }
    }
}
