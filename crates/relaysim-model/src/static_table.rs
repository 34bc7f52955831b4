//! The table of statics, which the build writes into a reserved section of a test executable after linking.
//!
//! The section holds a JSON array of [`StaticSymbol`], followed by zero bytes.

use serde::{Deserialize, Serialize};

/// The name of std's panic hook in the table.
pub const PANIC_HOOK_SYMBOL: &str = "std::panicking::HOOK";
/// The name of libc's pointer to the environment variables in the table.
pub const ENVIRONMENT_SYMBOL: &str = "__environ";

/// A writable static or thread-local variable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaticSymbol {
    /// The variable's path, starting with its crate.
    pub name: String,
    /// The address, or for a thread-local its wrapping offset from the harness's anchor variable.
    pub address: u64,
    /// The size in bytes.
    pub size: u64,
    /// XXH3-64 of the bytes in the executable file.
    pub initial_hash: u64,
    /// Whether the variable is in thread-local storage.
    pub is_thread_local: bool,
    /// Whether its crate is a workspace member or a path dependency.
    pub is_user_defined: bool,
    /// The first describes the variable. Empty if its type is unknown or has no state on the heap.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub layouts: Vec<StateLayout>,
}

/// The parts of a type that hold or lead to mutable state, each with its offset.
pub type StateLayout = Vec<(usize, StatePart)>;

/// A part of a [`StateLayout`].
///
/// `layout` is an index into [`StaticSymbol::layouts`], and describes the value, or each element of size `stride`.
/// `value_offset` is the offset of that value from the part, or from the address that the part points to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the documentation of the type and of each variant describes the fields")]
pub enum StatePart {
    /// Initialized bytes that code can change.
    Bytes { size: usize },
    /// A value that exists if the tag is one of `tags`, or with `is_default` if it is none of them.
    Variant { tag_offset: usize, tag_size: usize, tags: Vec<u64>, is_default: bool, value_offset: usize, layout: usize },
    /// A value that exists if a `std::sync::Once` has completed.
    Once { once_offset: usize, value_offset: usize, layout: usize },
    /// An array inside the type.
    Array { length: usize, stride: usize, layout: usize },
    /// A pointer to one value.
    Pointer { value_offset: usize, layout: usize },
    /// Contiguous elements. The words are the address and the length.
    Slice { word_offsets: [usize; 2], value_offset: usize, stride: usize, layout: usize },
    /// A ring buffer. The words are the address, the length, the index of the first element, and the capacity.
    Deque { word_offsets: [usize; 4], stride: usize, layout: usize },
    /// A hashbrown table. The words are the address of the control bytes, which follow the buckets, and the bucket mask.
    HashTable { word_offsets: [usize; 2], stride: usize, layout: usize },
    /// The keys or values of a `BTreeMap`. The words are the root's address and height; the other offsets are in a node.
    BTree {
        word_offsets: [usize; 2],
        length_offset: usize,
        edges_offset: usize,
        value_offset: usize,
        stride: usize,
        layout: usize,
    },
}
