//! What the unread writes to a Unix socket occupy of the sender's buffer.

use std::collections::VecDeque;

/// The sizes of Linux's `sk_buff` and `skb_shared_info`.
const DESCRIPTOR_SIZE: usize = 256;
const TRAILER_SIZE: usize = 320;
const PAGE_SIZE: usize = 4096;

#[derive(Default)]
pub(super) struct Charges {
    /// The unread length and the charged size of each write.
    writes: VecDeque<(usize, usize)>,
    pub(super) total_size: usize,
}

impl Charges {
    pub(super) fn add_write(&mut self, length: usize) {
        let size = length + TRAILER_SIZE;
        let size = DESCRIPTOR_SIZE + if size < PAGE_SIZE { size.next_power_of_two() } else { size };
        self.writes.push_back((length, size));
        self.total_size += size;
    }

    /// A write stays charged until all of it has been read.
    pub(super) fn record_read(&mut self, mut length: usize) {
        while let Some((unread_length, size)) = self.writes.pop_front_if(|write| write.0 <= length) {
            length -= unread_length;
            self.total_size -= size;
            if length == 0 {
                return;
            }
        }
        self.writes.front_mut().into_iter().for_each(|write| write.0 -= length);
    }
}
