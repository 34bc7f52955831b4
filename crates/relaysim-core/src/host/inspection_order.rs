//! Predicts the next host that `with_host` selects, because an invariant visits its hosts in the same order each time.
//!
//! It affects only speed.

use super::{Host, Hosts};
use crate::executor::IncarnationId;
use relaysim_model::HostId;
use std::mem::replace;

/// The longest name that a [`NameKey`] identifies.
const MAX_KEYED_LENGTH: usize = 16;

/// The length of a name, and its first and last bytes. Comparing two takes no call and no further cache line.
#[derive(Clone, Copy, PartialEq, Eq)]
struct NameKey {
    length: usize,
    words: [u64; 2],
}

impl NameKey {
    #[inline(always)]
    fn new(name: &str) -> Self {
        let bytes = name.as_bytes();
        let words = if let (Some(&first), Some(&last)) = (bytes.first_chunk(), bytes.last_chunk()) {
            [first, last].map(u64::from_ne_bytes)
        } else if let (Some(&first), Some(&last)) = (bytes.first_chunk(), bytes.last_chunk()) {
            [first, last].map(|bytes| u32::from_ne_bytes(bytes).into())
        } else {
            [bytes.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)), 0]
        };
        Self { length: bytes.len(), words }
    }
}

/// What the inspection after that of one host has selected.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Successor {
    name: NameKey,
    host: HostId,
    /// It can have ended since.
    incarnation: IncarnationId,
}

#[derive(Default)]
pub(super) struct InspectionOrder {
    /// By host. It is empty until the first inspection.
    successors: Vec<Successor>,
    latest_index: usize,
}

impl Hosts {
    /// Returns the host `name` and the incarnation that it had, if it has followed the latest inspected one before.
    #[inline(always)]
    pub(crate) fn predict_inspection(&self, name: &str) -> Option<(HostId, IncarnationId)> {
        let successor = self.inspection_order.successors.get(self.inspection_order.latest_index)?;
        let is_equal = successor.name == NameKey::new(name)
            && (name.len() <= MAX_KEYED_LENGTH || self.get_host(successor.host).name == name);
        is_equal.then_some((successor.host, successor.incarnation))
    }

    /// As [`Self::record_inspection`], and makes `host` with its incarnation the successor of the previous one.
    pub(crate) fn update_inspection_order(&mut self, host: HostId) {
        let (order, index) = (&mut self.inspection_order, host.0 as usize);
        let (previous_index, Host { name, incarnation, .. }) =
            (replace(&mut order.latest_index, index), &self.hosts[index]);
        let create_successor = || Successor { name: NameKey::new(name), host, incarnation: *incarnation };
        order.successors.resize_with(self.hosts.len(), create_successor);
        match &mut order.successors[previous_index] {
            successor if successor.host == host => successor.incarnation = *incarnation,
            successor if previous_index != index => *successor = create_successor(),
            _ => {}
        }
    }

    /// Makes `host`, which has been predicted, the latest inspected one.
    #[inline(always)]
    pub(crate) fn record_inspection(&mut self, host: HostId) {
        self.inspection_order.latest_index = host.0 as usize;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_of_a_short_name_depends_on_each_byte_and_the_length() {
        for length in 1..=MAX_KEYED_LENGTH {
            let name = "a".repeat(length);
            assert!(NameKey::new(&name) != NameKey::new(&name[1..]), "length {length}");
            for index in 0..length {
                let other_name = format!("{}b{}", &name[..index], &name[index + 1..]);
                assert!(NameKey::new(&name) != NameKey::new(&other_name), "{other_name}");
            }
        }
    }
}
