//! The hash of a trace. It depends on the order of each host's events, but not on the order between hosts.
//!
//! Each event advances the hash chain of its host, and the digest is the sum of all values that the chains have had.
//! The sums of several shards therefore add up to that of one. journal/hash-chains.md has the alternatives.

use relaysim_model::{AddressId, EventKind, SiteId, TraceEvent, TraceHash, TraceRecord};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// The value of a hash chain, or a sum of such values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct HashState(pub(crate) [u64; 2]);

impl HashState {
    const INITIAL: Self = Self([0xa076_1d64_78bd_642f, 0xe703_7ed1_a0b4_28db]);

    /// The state is the key of two 128-bit products.
    #[inline(always)]
    fn absorb_record(self, TraceRecord(words): TraceRecord) -> Self {
        let first = u128::from(words[0] ^ self.0[0]) * u128::from(words[1] ^ self.0[1]);
        // Without the rotation, equal halves of a record would give equal products.
        let second = u128::from(words[2] ^ self.0[1].rotate_left(32)) * u128::from(words[3] ^ self.0[0]);
        Self([first as u64 ^ (second >> 64) as u64, (first >> 64) as u64 ^ second as u64])
    }

    #[inline(always)]
    pub(crate) fn add_state(self, other: Self) -> Self {
        Self([0, 1].map(|index| self.0[index].wrapping_add(other.0[index])))
    }

    /// Returns the hash of the events whose sum is `self`.
    pub(crate) fn hash_sum(self) -> TraceHash {
        TraceHash(xxh3_128(bytemuck::bytes_of(&self.0)))
    }

    /// Returns the hash of a trace that ends within an instant. `self` is the sum of the earlier instants.
    ///
    /// Of that instant it covers only the host with `chain`, because the progress of the others depends on their shard.
    pub(crate) fn hash_with_chain(self, chain: Self) -> TraceHash {
        TraceHash(xxh3_128(bytemuck::bytes_of(&[self.0, chain.0])))
    }
}

/// A [`HashState`] whose words the compiler cannot load as one vector. That load would wait for all earlier stores.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(super) struct SplitState {
    first_word: u64,
    _gap: u32,
    second_word: u64,
}

impl SplitState {
    #[inline(always)]
    pub(super) fn get(&self) -> HashState {
        HashState([self.first_word, self.second_word])
    }

    #[inline(always)]
    pub(super) fn set(&mut self, state: HashState) {
        [self.first_word, self.second_word] = state.0;
    }
}

pub(super) struct Digest {
    pub(super) sum: SplitState,
    /// The value of the chain that advanced last.
    pub(super) latest_chain: SplitState,
    /// By host.
    chains: Vec<HashState>,
    /// The number of addresses that set-up has defined, or `u32::MAX` until it ends. All shards agree on these.
    set_up_address_count: u32,
    /// By address, a hash of its text form.
    address_hashes: Vec<u32>,
}

impl Digest {
    pub(super) fn new() -> Self {
        let (sum, latest_chain, chains, address_hashes) = Default::default();
        Self { sum, latest_chain, chains, set_up_address_count: u32::MAX, address_hashes }
    }

    pub(super) fn finish_set_up(&mut self) {
        self.set_up_address_count = self.address_hashes.len() as u32;
    }

    /// Omits the fields that depend on the other hosts of a shard: event indices, and identifiers in order of first use.
    #[inline(always)]
    pub(super) fn add_event(&mut self, mut event: TraceEvent, attachment: &[u8]) {
        let mut is_ordered = true;
        match &mut event.kind {
            EventKind::HostDefined {} => self.chains.push(HashState::INITIAL),
            EventKind::AddressDefined { address } => return self.define_address(*address, attachment),
            EventKind::SiteDefined { .. } => return,
            EventKind::Spawn { site, .. } | EventKind::Preemption { site, .. } => *site = SiteId(0),
            EventKind::Poll { site, cause_index, .. } => (*site, *cause_index) = (SiteId(0), 0),
            EventKind::Delivery { send_index, .. } | EventKind::StaleDelivery { send_index, .. } => *send_index = 0,
            // The sender's shard can record these for the destination host.
            EventKind::Drop { send_index, .. } | EventKind::Corruption { send_index, .. } => {
                (*send_index, is_ordered) = (0, false)
            }
            kind => kind.replace_addresses(|address| self.get_stable_address(address)),
        }
        let record = event.encode();
        let Some(chain) = self.chains.get_mut(event.host.0 as usize).filter(|_| is_ordered) else {
            let [first, second, third, fourth] = record.0;
            return self.add_unordered_record(first, second, third, fourth);
        };
        let value = chain.absorb_record(record);
        *chain = value;
        self.latest_chain.set(value);
        self.sum.set(self.sum.get().add_state(value));
    }

    /// One round would be almost linear in the time, so the differences of two events could cancel in the sum.
    #[cold]
    #[inline(never)]
    fn add_unordered_record(&mut self, first: u64, second: u64, third: u64, fourth: u64) {
        let record = TraceRecord([first, second, third, fourth]);
        self.sum.set(self.sum.get().add_state(HashState::INITIAL.absorb_record(record).absorb_record(record)));
    }

    /// Returns the default value for [`HostId::NONE`](relaysim_model::HostId::NONE).
    pub(super) fn get_chain(&self, host: relaysim_model::HostId) -> HashState {
        self.chains.get(host.0 as usize).copied().unwrap_or_default()
    }

    #[inline(always)]
    pub(super) fn prefetch_chain(&self, host: relaysim_model::HostId) {
        relaysim_prefetch::prefetch_lines(self.chains.as_ptr().wrapping_add(host.0 as usize), 1);
    }

    pub(super) fn count_addresses(&self) -> usize {
        self.address_hashes.len()
    }

    #[cold]
    fn define_address(&mut self, address: AddressId, text: &[u8]) {
        self.address_hashes.resize(address.0 as usize, 0);
        self.address_hashes.push(xxh3_64(text) as u32);
    }

    #[inline(always)]
    fn get_stable_address(&self, address: AddressId) -> AddressId {
        if address.0 < self.set_up_address_count {
            return address;
        }
        std::hint::cold_path();
        AddressId(self.address_hashes[address.0 as usize])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use relaysim_model::{DropReason, Endpoint, HostId, Protocol, TaskId};
    use std::collections::HashSet;

    fn create_event(time_ns: u64, host: u32, kind: EventKind) -> TraceEvent {
        TraceEvent { time_ns, host: HostId(host), kind }
    }

    fn create_digest() -> Digest {
        let mut digest = Digest::new();
        (0..2).for_each(|host| digest.add_event(create_event(0, host, EventKind::HostDefined {}), &[]));
        digest.finish_set_up();
        digest
    }

    fn hash_events(events: &[TraceEvent]) -> TraceHash {
        let mut digest = create_digest();
        events.iter().for_each(|&event| digest.add_event(event, &[]));
        digest.sum.get().hash_sum()
    }

    #[test]
    fn hash_depends_on_the_order_within_a_host_and_not_between_hosts() {
        let [first, second, other] =
            [(0, 1), (0, 2), (1, 1)].map(|(host, task)| create_event(7, host, EventKind::Timer { task: TaskId(task) }));
        assert_eq!(hash_events(&[first, second, other]), hash_events(&[other, first, second]));
        assert_ne!(hash_events(&[first, second, other]), hash_events(&[second, first, other]));
    }

    #[test]
    fn every_bit_of_a_record_changes_both_words_of_the_chain() {
        let get_next_state = |record| HashState::INITIAL.absorb_record(record).absorb_record(TraceRecord::default());
        let mut words = HashSet::from(get_next_state(TraceRecord::default()).0);
        for bit_index in 0..256 {
            let mut record = TraceRecord::default();
            record.0[bit_index / 64] = 1 << (bit_index % 64);
            assert!(get_next_state(record).0.into_iter().all(|word| words.insert(word)), "bit {bit_index}");
        }
    }

    #[test]
    fn opposite_shifts_of_two_drops_do_not_cancel() {
        let kind = EventKind::Drop { reason: DropReason::LinkLoss, send_index: 0, source_host: HostId(1) };
        let hash_shift =
            |shift: u64| hash_events(&[1_000 - shift, 1_000 + shift].map(|time| create_event(time, 0, kind)));
        assert_eq!(HashSet::<_>::from_iter((0..1_000).map(hash_shift)).len(), 1_000);
    }

    #[test]
    fn address_after_set_up_is_hashed_by_value() {
        let hash_send = |texts: [&str; 2], index| {
            let mut digest = create_digest();
            for (address, text) in (0..).map(AddressId).zip(texts) {
                digest.add_event(create_event(0, 0, EventKind::AddressDefined { address }), text.as_bytes());
            }
            let source = Endpoint { address: AddressId(index), port: 7 };
            let kind =
                EventKind::Send { protocol: Protocol::Udp, length: 0, source, destination: source, payload_hash: 0 };
            digest.add_event(create_event(0, 0, kind), &[]);
            digest.sum.get()
        };
        assert_eq!(hash_send(["192.0.2.1", "192.0.2.2"], 0), hash_send(["192.0.2.2", "192.0.2.1"], 1));
        assert_ne!(hash_send(["192.0.2.1", "192.0.2.2"], 0), hash_send(["192.0.2.2", "192.0.2.1"], 0));
    }
}
