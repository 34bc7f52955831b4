//! Duplicate detection over the 128 newest sequence numbers.

#[derive(Default)]
pub struct ReplayWindow {
    newest_sequence: u64,
    /// Bit `n` is set if `newest_sequence - n` has been inserted.
    bitmap: u128,
}

impl ReplayWindow {
    /// Records `sequence`. Returns false if it is a duplicate or older than the window.
    pub fn insert(&mut self, sequence: u64) -> bool {
        if sequence > self.newest_sequence {
            self.bitmap = shift_left(self.bitmap, sequence - self.newest_sequence);
            self.newest_sequence = sequence;
        }
        let new_bit = shift_left(1, self.newest_sequence - sequence) & !self.bitmap;
        self.bitmap |= new_bit;
        new_bit != 0
    }
}

fn shift_left(bitmap: u128, bit_count: u64) -> u128 {
    bitmap.unbounded_shl(bit_count.try_into().unwrap_or(u32::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reordered_sequences_are_accepted_once() {
        let mut window = ReplayWindow::default();
        let results = [0, 2, 1, 2, 1, 0].map(|sequence| window.insert(sequence));
        assert_eq!(results, [true, true, true, false, false, false]);
    }

    #[test]
    fn sequences_older_than_the_window_are_rejected() {
        let mut window = ReplayWindow::default();
        let results = [1000, 873, 872, u64::MAX, 1001].map(|sequence| window.insert(sequence));
        assert_eq!(results, [true, true, false, true, false]);
    }
}
