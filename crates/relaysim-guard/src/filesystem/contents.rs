//! The bytes of a regular file: those that a process sees, and those on the disk.

use super::draw_surviving_count;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{DerefMut, Range};
use std::rc::Rc;

pub const BLOCK_SIZE: usize = 4096;
/// That of ext4.
pub const MAX_FILE_LENGTH: usize = 1 << 44;
/// A power loss cuts appended data at a multiple of this.
const SECTOR_SIZE: usize = 512;

/// Invariant: every byte from `length` on is zero.
#[derive(Clone, Default)]
struct Version {
    /// Supplies the blocks that `blocks` lacks, so that hosts share an input file.
    initial_bytes: &'static [u8],
    blocks: BTreeMap<usize, Rc<[u8; BLOCK_SIZE]>>,
    length: usize,
    /// The bytes before this offset cannot be read.
    discarded_length: usize,
}

/// Returns the index of each block of a transfer, the range in that block, and the range in the transfer's buffer.
fn split_transfer(offset: usize, length: usize) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    (offset / BLOCK_SIZE..(offset + length).div_ceil(BLOCK_SIZE)).map(move |index| {
        let block_start = index * BLOCK_SIZE;
        let (start, end) = (offset.max(block_start), (offset + length).min(block_start + BLOCK_SIZE));
        (index, start - block_start..end - block_start, start - offset..end - offset)
    })
}

/// `buffer` has at most one block.
fn copy_with_padding(source: &[u8], offset: usize, buffer: &mut [u8]) {
    let source = source.get(offset..).unwrap_or_default();
    let (copy, padding) = buffer.split_at_mut(source.len().min(buffer.len()));
    copy.copy_from_slice(&source[..copy.len()]);
    padding.copy_from_slice(&[0; BLOCK_SIZE][..padding.len()]);
}

impl Version {
    fn get_block_mut(&mut self, index: usize) -> &mut [u8; BLOCK_SIZE] {
        Rc::make_mut(self.blocks.entry(index).or_insert_with(|| {
            let mut block = [0; BLOCK_SIZE];
            copy_with_padding(self.initial_bytes, index * BLOCK_SIZE, &mut block);
            Rc::new(block)
        }))
    }

    fn set_length(&mut self, length: usize) {
        if length < self.length {
            self.discarded_length = self.discarded_length.min(length);
            self.initial_bytes = &self.initial_bytes[..length.min(self.initial_bytes.len())];
            self.blocks.split_off(&length.div_ceil(BLOCK_SIZE));
            if let Some(block) = self.blocks.get_mut(&(length / BLOCK_SIZE)) {
                Rc::make_mut(block)[length % BLOCK_SIZE..].fill(0);
            }
        }
        self.length = length;
    }
}

/// The unsynced changes of a file at an earlier time.
struct Snapshot {
    blocks: BTreeMap<usize, Rc<[u8; BLOCK_SIZE]>>,
    min_length: usize,
    length: usize,
}

#[derive(Default)]
pub struct Contents {
    current: Version,
    synced: Version,
    unsynced_blocks: BTreeSet<usize>,
    /// The blocks of a failed sync. As on Linux, they stay readable, and no later sync stores them unless they change.
    failed_blocks: BTreeSet<usize>,
    /// The previous version of each block that has been overwritten twice since the last sync.
    superseded_blocks: BTreeMap<usize, Rc<[u8; BLOCK_SIZE]>>,
    /// The shortest length since the last sync.
    min_length: usize,
    /// A uniform sample of the unsynced versions that a truncation or a write has replaced, and their number.
    snapshot: Option<Box<Snapshot>>,
    replaced_count: usize,
    pub(super) sampling_seed: u64,
}

impl Contents {
    pub fn new(initial_bytes: &'static [u8]) -> Self {
        Self::from_version(Version { initial_bytes, length: initial_bytes.len(), ..Version::default() })
    }

    pub fn get_length(&self) -> usize {
        self.current.length
    }

    /// Returns `None` if the bytes have been discarded.
    pub fn read_at(&self, offset: usize, buffer: &mut [u8]) -> Option<usize> {
        let length = buffer.len().min(self.current.length.saturating_sub(offset));
        for (index, block_range, range) in split_transfer(offset, length) {
            match self.current.blocks.get(&index) {
                Some(block) => buffer[range].copy_from_slice(&block[block_range]),
                None => copy_with_padding(self.current.initial_bytes, offset + range.start, &mut buffer[range]),
            }
        }
        (offset >= self.current.discarded_length).then_some(length)
    }

    fn has_unsynced_changes(&self) -> bool {
        !self.unsynced_blocks.is_empty() || [self.min_length, self.current.length] != [self.synced.length; 2]
    }

    /// Precedes a change that replaces the current version, which the kernel may have written back.
    fn sample_version(&mut self) {
        let mut rng = fastrand::Rng::with_seed(self.sampling_seed);
        self.replaced_count += 1;
        if rng.usize(..self.replaced_count) == 0 {
            let blocks =
                self.unsynced_blocks.iter().map(|&index| (index, self.current.blocks[&index].clone())).collect();
            self.snapshot =
                Some(Box::new(Snapshot { blocks, min_length: self.min_length, length: self.current.length }));
        }
        self.sampling_seed = rng.get_seed();
    }

    fn restore_snapshot(&mut self, Snapshot { blocks, min_length, length }: Snapshot) {
        self.current = self.synced.clone();
        self.current.set_length(min_length);
        (self.current.length, self.min_length) = (length, min_length);
        self.unsynced_blocks = blocks.keys().copied().collect();
        self.superseded_blocks.clear();
        self.current.blocks.extend(blocks);
    }

    pub fn write_at(&mut self, offset: usize, bytes: &[u8]) {
        let end = self.current.length.min(offset + bytes.len());
        if offset < end && self.unsynced_blocks.range(offset / BLOCK_SIZE..end.div_ceil(BLOCK_SIZE)).next().is_some() {
            self.sample_version();
        }
        for (index, block_range, range) in split_transfer(offset, bytes.len()).filter(|_| !bytes.is_empty()) {
            if !self.unsynced_blocks.insert(index) && offset + range.end <= self.min_length {
                self.superseded_blocks.insert(index, self.current.blocks[&index].clone());
            } else {
                self.superseded_blocks.remove(&index);
            }
            self.current.length = self.current.length.max(offset + range.end);
            self.current.get_block_mut(index)[block_range].copy_from_slice(&bytes[range]);
        }
    }

    pub fn set_length(&mut self, length: usize) {
        if length < self.current.length && self.has_unsynced_changes() {
            self.sample_version();
        }
        self.current.set_length(length);
        self.unsynced_blocks.split_off(&length.div_ceil(BLOCK_SIZE));
        self.failed_blocks.split_off(&length.div_ceil(BLOCK_SIZE));
        self.superseded_blocks.split_off(&(length / BLOCK_SIZE));
        self.min_length = self.min_length.min(length);
    }

    pub fn sync_data(&mut self) {
        self.discard_snapshot();
        self.write_back(self.current.length, || true);
    }

    /// Follows a sync that has returned `EIO`.
    pub fn fail_write_back(&mut self) {
        self.discard_snapshot();
        self.superseded_blocks.clear();
        self.failed_blocks.append(&mut self.unsynced_blocks);
    }

    /// Stores the truncations, the appended bytes up to `length`, and each overwritten block that `is_stored` accepts.
    fn write_back(&mut self, length: usize, mut is_stored: impl FnMut() -> bool) {
        self.superseded_blocks.clear();
        self.synced.set_length(self.min_length);
        for index in std::mem::take(&mut self.unsynced_blocks) {
            let has_appended_bytes = length.min((index + 1) * BLOCK_SIZE) > self.min_length;
            if has_appended_bytes || is_stored() {
                self.synced.blocks.insert(index, self.current.blocks[&index].clone());
                self.failed_blocks.remove(&index);
            }
        }
        self.synced.length = self.current.length;
        self.synced.set_length(length);
        self.min_length = length;
    }

    /// Keeps none, a part or all of the unsynced changes. Returns whether any was lost.
    pub fn lose_power(&mut self, rng: &mut fastrand::Rng) -> bool {
        let snapshot = self.snapshot.take().filter(|_| rng.usize(..3) == 0);
        self.discard_snapshot();
        let is_restored = snapshot.map(|snapshot| self.restore_snapshot(*snapshot)).is_some();
        if !self.has_unsynced_changes() && self.failed_blocks.is_empty() {
            return false;
        }
        let mut has_loss = is_restored || rng.usize(..3) == 0;
        if is_restored || !has_loss {
            let mut length = self.min_length + draw_surviving_count(rng, self.current.length - self.min_length);
            if length < self.current.length {
                (length, has_loss) = ((length / SECTOR_SIZE * SECTOR_SIZE).max(self.min_length), true);
            }
            let stores_all_blocks = rng.bool();
            for (index, block) in std::mem::take(&mut self.superseded_blocks) {
                if !stores_all_blocks && rng.bool() {
                    has_loss = true;
                    self.current.blocks.insert(index, block);
                }
            }
            self.write_back(length, || {
                let is_stored = stores_all_blocks || rng.bool();
                has_loss |= !is_stored;
                is_stored
            });
        }
        (self.current, self.min_length) = (self.synced.clone(), self.synced.length);
        self.unsynced_blocks.clear();
        self.superseded_blocks.clear();
        has_loss | !std::mem::take(&mut self.failed_blocks).is_empty()
    }

    /// Returns the number of blocks in memory.
    pub fn count_blocks(&self) -> usize {
        let is_replaced = |(index, block): &(&usize, &Rc<_>)| {
            self.current.blocks.get(index).is_none_or(|current_block| !Rc::ptr_eq(block, current_block))
        };
        self.current.blocks.len() + self.superseded_blocks.len() + self.synced.blocks.iter().filter(is_replaced).count()
    }

    /// Returns the number of blocks that only an earlier unsynced version has.
    fn count_snapshot_blocks(&self) -> usize {
        let blocks = self.snapshot.iter().flat_map(|snapshot| snapshot.blocks.values());
        blocks.filter(|block| Rc::strong_count(block) == 1).count()
    }

    /// Keeps at most `max_block_count` blocks of earlier versions. The seed selects them, so that each can survive.
    pub fn discard_excess_snapshots(mut files: Vec<impl DerefMut<Target = Self>>, mut max_block_count: usize) {
        files.sort_by_key(|file| file.sampling_seed);
        for mut file in files {
            match max_block_count.checked_sub(file.count_snapshot_blocks()) {
                Some(remaining_count) => max_block_count = remaining_count,
                None => file.discard_snapshot(),
            }
        }
    }

    fn discard_snapshot(&mut self) {
        (self.snapshot, self.replaced_count) = (None, 0);
    }

    /// Frees all blocks. The file keeps its length, and what is appended later can be read.
    pub fn discard_blocks(&mut self) {
        let length = self.current.length;
        let current = Version { length, discarded_length: length, ..Version::default() };
        *self = Self::from_version(current);
    }

    fn from_version(current: Version) -> Self {
        Self { synced: current.clone(), min_length: current.length, current, ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn read_all(contents: &Contents) -> Vec<u8> {
        let mut bytes = vec![0xff; contents.get_length()];
        assert_eq!(contents.read_at(0, &mut bytes), Some(bytes.len()));
        bytes
    }

    fn list_outcomes(initial_bytes: &'static [u8], edit: impl Fn(&mut Contents)) -> BTreeSet<Vec<u8>> {
        let run_seed = |seed: u64| {
            let mut contents = Contents { sampling_seed: !seed, ..Contents::new(initial_bytes) };
            edit(&mut contents);
            let (latest_bytes, has_loss) =
                (read_all(&contents), contents.lose_power(&mut fastrand::Rng::with_seed(seed)));
            assert_eq!(has_loss, read_all(&contents) != latest_bytes);
            read_all(&contents)
        };
        (0..300).map(run_seed).collect()
    }

    proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]
        #[test]
        fn each_byte_after_a_power_loss_is_from_a_version_since_the_last_sync(
            steps in prop::collection::vec((0..6, 0..3 * BLOCK_SIZE, 1..2 * BLOCK_SIZE, any::<u8>()), 0..24),
        ) {
            const INITIAL_BYTES: &[u8] = &[7; 5000];
            let (mut contents, mut latest, mut synced) =
                (Contents::new(INITIAL_BYTES), INITIAL_BYTES.to_vec(), INITIAL_BYTES.to_vec());
            let mut previous_versions = Vec::<Vec<u8>>::new();
            for (operation, offset, length, byte) in steps {
                previous_versions.push(latest.clone());
                match operation {
                    0 => {
                        contents.set_length(offset);
                        latest.resize(offset, 0);
                    }
                    1 => {
                        contents.sync_data();
                        synced = latest.clone();
                        previous_versions.clear();
                    }
                    2 => {
                        contents.lose_power(&mut fastrand::Rng::with_seed(offset as u64));
                        let actual = read_all(&contents);
                        let is_known = |(index, byte): (usize, _)| {
                            previous_versions.iter().any(|bytes| bytes.get(index) == Some(byte))
                        };
                        assert!(actual.iter().enumerate().all(is_known) && (synced != latest || actual == synced));
                        previous_versions.clear();
                        (synced, latest) = (actual.clone(), actual);
                    }
                    _ => {
                        contents.write_at(offset, &vec![byte; length]);
                        latest.resize(latest.len().max(offset + length), 0);
                        latest[offset..][..length].fill(byte);
                    }
                }
                assert_eq!(read_all(&contents), latest);
            }
        }
    }

    #[test]
    fn rewritten_file_is_old_empty_or_new() {
        let outcomes = list_outcomes(b"old", |contents| {
            contents.set_length(0);
            contents.write_at(0, b"new");
        });
        assert_eq!(outcomes, ["", "new", "old"].map(Vec::from).into());
    }

    #[test]
    fn any_version_between_two_truncations_or_writes_can_survive() {
        let list_versions = |truncates: bool| {
            list_outcomes(b"old", |contents| {
                for text in ["one", "two", "six", "ten"] {
                    truncates.then(|| contents.set_length(0));
                    contents.write_at(0, text.as_bytes());
                }
            })
        };
        assert_eq!(list_versions(true), ["", "old", "one", "two", "six", "ten"].map(Vec::from).into());
        assert_eq!(list_versions(false), ["old", "one", "two", "six", "ten"].map(Vec::from).into());
    }

    #[test]
    fn earlier_version_of_each_file_can_survive_the_size_limit() {
        let list_kept_versions = |seed| {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut files = [2, 3].map(|block_count| {
                let mut contents = Contents { sampling_seed: rng.u64(..), ..Contents::default() };
                contents.write_at(0, &vec![1; block_count * BLOCK_SIZE]);
                contents.set_length(0);
                contents
            });
            Contents::discard_excess_snapshots(files.iter_mut().collect(), 4);
            files.map(|contents| contents.snapshot.is_some())
        };
        assert_eq!(BTreeSet::from_iter((0..20).map(list_kept_versions)), [[false, true], [true, false]].into());
    }

    #[test]
    fn appended_data_is_cut_at_a_sector() {
        let outcomes = list_outcomes(&[1; 100], |contents| contents.write_at(100, &[1; 1000]));
        assert_eq!(Vec::from_iter(outcomes.iter().map(Vec::len)), [100, 512, 1024, 1100]);
    }

    #[test]
    fn overwritten_blocks_are_lost_independently() {
        assert_eq!(list_outcomes(&[1; 2 * BLOCK_SIZE], |contents| contents.write_at(BLOCK_SIZE - 1, &[2; 2])).len(), 4);
    }

    #[test]
    fn discarded_bytes_stay_unreadable_if_their_truncation_is_lost() {
        let read_after_loss = |seed| {
            let mut contents = Contents::new(b"old");
            contents.discard_blocks();
            contents.set_length(0);
            contents.lose_power(&mut fastrand::Rng::with_seed(seed));
            contents.read_at(0, &mut [0; 3])
        };
        assert_eq!(BTreeSet::from_iter((0..30).map(read_after_loss)), [None, Some(0)].into());
    }
}
