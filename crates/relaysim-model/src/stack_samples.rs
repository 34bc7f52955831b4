//! What several backtraces of one task have in common.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The common frames of a task's backtraces, and the addresses at which they diverge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StackSamples {
    /// The code addresses that every backtrace has, outermost frame first.
    pub outer_frames: Vec<u64>,
    /// The address of each backtrace in the next frame. They can still share inlined calls.
    pub inner_addresses: BTreeSet<u64>,
}

impl StackSamples {
    /// Adds `backtrace`, which has its innermost frame first. One that the unwinder did not complete is ignored.
    pub fn add_backtrace(&mut self, backtrace: &[u64]) {
        let mut frames = backtrace.iter().rev().copied();
        if self.outer_frames.is_empty() {
            return self.outer_frames.extend(frames);
        }
        let common_count = frames.clone().zip(&self.outer_frames).take_while(|(new, old)| new == *old).count();
        if common_count > 0 {
            if let Some(address) = self.outer_frames.drain(common_count..).next() {
                self.inner_addresses = [address].into();
            }
            self.inner_addresses.extend(frames.nth(common_count));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_only_the_frames_of_every_complete_backtrace() {
        let mut samples = StackSamples::default();
        for backtrace in [&[7, 3, 2, 1][..], &[8, 3, 2, 1], &[9, 9], &[4, 2, 1], &[6, 5, 2, 1]] {
            samples.add_backtrace(backtrace);
        }
        assert_eq!(samples, StackSamples { outer_frames: vec![1, 2], inner_addresses: [3, 4, 5].into() });
    }
}
