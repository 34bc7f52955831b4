use super::*;
use crate::memory::address_space::unmap_range;
use crate::memory::owners::locate_table;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

/// Runs `body` on a heap of `size` bytes. Tests that run in parallel use different values of `region_index`.
pub fn with_heap<T>(region_index: usize, size: usize, body: impl FnOnce(&mut Heap) -> T) -> T {
    let start = ((24 + region_index) << 30) + (1 << 20);
    let result = Heap::new(start..start + size).with_growth(body);
    // SAFETY: the heap that owned the ranges is gone.
    [start..start + size, locate_table(start..start + size)]
        .into_iter()
        .for_each(|range| unsafe { unmap_range(range) });
    result
}

#[derive(Clone, Debug)]
enum Operation {
    Allocate { size: usize, alignment: usize, is_zeroed: bool },
    Reallocate { index: usize, size: usize },
    Deallocate { index: usize },
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let size = || prop_oneof![8 => 1..130usize, 8 => 1..9000usize, 4 => 8192..8194usize, 1 => 1..700_000usize];
    prop_oneof![
        2 => (size(), 0..13u32, any::<bool>())
            .prop_map(|(size, shift, is_zeroed)| Operation::Allocate { size, alignment: 1 << shift, is_zeroed }),
        1 => (any::<usize>(), size()).prop_map(|(index, size)| Operation::Reallocate { index, size }),
        1 => any::<usize>().prop_map(|index| Operation::Deallocate { index }),
    ]
}

/// Fills each block with its own byte and gives it its own owner, checks both later, and returns the addresses.
fn apply_operations(heap: &mut Heap, operations: &[Operation]) -> Vec<usize> {
    let mut live_blocks: Vec<(NonNull<u8>, Layout, u8)> = Vec::new();
    let mut addresses = Vec::new();
    // SAFETY: sizes are positive, and each block is used within its layout while it is live.
    unsafe {
        let assert_filled = |block: NonNull<u8>, size: usize, byte: u8| {
            assert!(std::slice::from_raw_parts(block.as_ptr(), size) == vec![byte; size], "expected only byte {byte}");
        };
        for (operation, byte) in operations.iter().zip((1..=255).cycle()) {
            let (block, layout) = match *operation {
                Operation::Allocate { size, alignment, is_zeroed } => {
                    let layout = Layout::from_size_align(size, alignment).unwrap();
                    let block = if is_zeroed {
                        heap.allocate_zeroed(layout).inspect(|&block| assert_filled(block, size, 0))
                    } else {
                        heap.allocate(layout)
                    };
                    (block.unwrap(), layout)
                }
                _ if live_blocks.is_empty() => continue,
                Operation::Reallocate { index, size } => {
                    let (block, layout, old_byte) = live_blocks.swap_remove(index % live_blocks.len());
                    let block = heap.reallocate(block, layout, size).unwrap();
                    assert_filled(block, size.min(layout.size()), old_byte);
                    (block, Layout::from_size_align(size, layout.align()).unwrap())
                }
                Operation::Deallocate { index } => {
                    let (block, layout, old_byte) = live_blocks.swap_remove(index % live_blocks.len());
                    assert_filled(block, layout.size(), old_byte);
                    heap.deallocate(block, layout);
                    continue;
                }
            };
            assert_eq!(block.addr().get() % layout.align(), 0);
            block.write_bytes(byte, layout.size());
            let (address, owner) = (block.addr().get(), Owner::from_process_index(byte.into()));
            match find_size_class(layout) {
                Some(_) => locate_entry(address).write(owner),
                None => LargeBlock { address, layout: pad_large_layout(layout), owner }.write_record(),
            }
            live_blocks.push((block, layout, byte));
            addresses.push(block.addr().get());
        }
        for (block, layout, byte) in live_blocks {
            assert_filled(block, layout.size(), byte);
            for offset in [0, layout.size() / 2, layout.size() - 1] {
                assert_eq!(heap.find_owner(block.addr().get() + offset), Some(Owner::from_process_index(byte.into())));
            }
        }
    }
    addresses
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(128) })]

    #[test]
    fn blocks_keep_their_contents_and_addresses_repeat(operations in prop::collection::vec(generate_operation(), 1..600)) {
        for prepare_heap in [|_: &mut Heap| {}, start_pooling] {
            let list_addresses = || with_heap(0, 1 << 29, |heap| {
                prepare_heap(heap);
                apply_operations(heap, &operations)
            });
            prop_assert_eq!(list_addresses(), list_addresses());
        }
    }
}

const BUFFER_LAYOUT: Layout = Layout::new::<[u8; 1200]>();

fn start_pooling(heap: &mut Heap) {
    while !heap.logs_blocks() {
        // SAFETY: the size is positive.
        unsafe { heap.allocate(BUFFER_LAYOUT) }.unwrap();
    }
}

#[test]
fn pooled_buffers_are_distinct_and_reused_and_listed_with_their_owners() {
    with_heap(7, 1 << 29, |heap| {
        start_pooling(heap);
        let (mut live_blocks, initial_size) = (std::collections::VecDeque::new(), heap.get_used_range().len());
        let count_blocks = |heap: &mut Heap| {
            heap.mark_free_blocks(|| {});
            heap.list_blocks().filter(|(_, owner)| *owner == Owner::TEST).count()
        };
        let initial_count = count_blocks(heap);
        // SAFETY: each block is used within its layout while it is live.
        unsafe {
            for round in 0..60_usize {
                for value in (0..round * 37 % 700).map(|index| [round << 16 | index; 150]) {
                    let temporary_block = heap.allocate(BUFFER_LAYOUT).unwrap();
                    heap.deallocate(temporary_block, BUFFER_LAYOUT);
                    let block = heap.allocate(BUFFER_LAYOUT).unwrap();
                    assert_eq!(block, temporary_block);
                    block.cast().write(value);
                    live_blocks.push_back((block, value));
                }
                for (block, expected_value) in live_blocks.drain(..live_blocks.len().saturating_sub(round % 7 * 100)) {
                    assert_eq!(block.cast::<[usize; 150]>().read(), expected_value);
                    heap.deallocate(block, BUFFER_LAYOUT);
                }
                if round % 3 == 0 {
                    assert_eq!(count_blocks(heap), initial_count + live_blocks.len());
                }
            }
        }
        assert!(heap.get_used_range().len() - initial_size < 4 << 20);
    });
}

#[test]
fn freed_large_block_is_reused_before_an_earlier_gap_and_zeroed_on_request() {
    let layout = Layout::array::<u8>(8192).unwrap();
    // SAFETY: the size is not zero, and each block is used only while it is live.
    with_heap(3, 64 << 20, |heap| unsafe {
        let blocks = [(); 40].map(|()| heap.allocate(layout).unwrap());
        blocks.iter().for_each(|block| block.write_bytes(1, layout.size()));
        blocks.iter().for_each(|&block| heap.deallocate(block, layout));
        assert_eq!(heap.list_blocks().count(), 0);
        assert_eq!(heap.allocate_zeroed(layout), Some(blocks[39]));
        assert!(std::slice::from_raw_parts(blocks[39].as_ptr(), layout.size()) == [0; 8192]);
    });
}

#[test]
fn small_blocks_occupy_the_fewest_cache_lines() {
    with_heap(1, 1 << 29, |heap| {
        for size in 1..=MAX_SMALL_SIZE {
            // SAFETY: `size` is positive.
            let address = unsafe { heap.allocate(Layout::array::<u8>(size).unwrap()) }.unwrap().addr().get();
            assert_eq!((address % CACHE_LINE_SIZE + size).div_ceil(CACHE_LINE_SIZE), size.div_ceil(CACHE_LINE_SIZE));
        }
    });
}

#[test]
fn allocation_fails_at_the_size_limit() {
    with_heap(2, 10_500_000, |heap| {
        let layout = Layout::new::<[u8; 1_000_000]>();
        // SAFETY: the size is positive.
        assert_eq!(std::iter::from_fn(|| unsafe { heap.allocate(layout) }).count(), 10);
    });
}
