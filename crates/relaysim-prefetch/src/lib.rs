//! Predicts and prefetches the memory that the tasks of a run will use.
//!
//! Everything here is a hint: a wrong guess costs time, and never changes a run. The allocator is a [`ScannedHeap`].

mod access_history;
mod access_record;
mod access_training;
mod block_log;
mod cache;
mod flow_table;
mod hash_tables;
mod heap_graph;
mod object_prefetcher;
mod scanned_heap;
mod task_prefetcher;
mod working_set;

pub use access_history::{AccessHistory, AccessLogger};
pub use access_record::Access;
pub use block_log::{BlockKind, BlockLogs, LineIndex, record_allocation, record_deallocation, record_receive_buffer};
pub use cache::{CACHE_LINE_SIZE, load_word, prefetch_line, prefetch_line_for_write, prefetch_lines};
pub use flow_table::FlowKey;
pub use hash_tables::{HashTable, HashTableRegistry};
pub use heap_graph::{find_first_pointer, find_working_sets};
pub use object_prefetcher::ObjectPrefetcher;
pub use scanned_heap::ScannedHeap;
pub use task_prefetcher::{
    MIN_TASK_COUNT, PREDICTION_BATCH_LENGTH, PrefetchedSlot, ScanScope, SlotHint, TaskPrefetcher, prefetch_slot,
};
pub use working_set::{HeapScanner, WorkingSet};
