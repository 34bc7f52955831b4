//! The table of statics, which the build writes into a reserved section of a test executable after linking.
//!
//! The section holds a [`StaticTable`] as JSON, followed by zero bytes.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The writable variables of an executable, apart from those of the simulator and the C runtime.
#[derive(Debug, Serialize, Deserialize)]
pub struct StaticTable {
    /// The alignment of each variable in `paged_ranges`, and a multiple of the kernel's page size.
    pub page_size: usize,
    /// The sections in which no two variables, unless they are from one C file, share a page.
    pub paged_ranges: Vec<Range<usize>>,
    /// Sorted by address.
    pub statics: Vec<StaticSymbol>,
    /// Their addresses are wrapping offsets from the guard's anchor variable.
    pub thread_locals: Vec<StaticSymbol>,
    /// The sections whose instructions find their addresses in a table. Sorted by address.
    pub relocatable_sections: Vec<RelocatableSection>,
    /// The addresses of the constructors that are written in Rust, in the order of their execution.
    pub rust_constructors: Vec<usize>,
    /// The address of each of those that a binary defines, after that of its entry point.
    pub program_constructors: Vec<(usize, usize)>,
    /// The address of each of those whose crate a binary does not link, after that of its entry point.
    pub omitted_constructors: BTreeSet<(usize, usize)>,
    /// The `linkme` slices that have entries of a crate which a binary does not link.
    pub program_slices: Vec<ProgramSlice>,
    /// The address of the variable through which `linkme` calls the guard.
    pub slice_selector_address: Option<usize>,
    /// The address and the name of each function that the packages of two programs define differently.
    pub ambiguous_functions: Vec<(usize, String)>,
    /// The variables in which `__builtin_cpu_init` keeps the features of the CPU.
    pub cpu_model_ranges: Vec<Range<usize>>,
    /// By the file name of a shared library, the sorted offsets of its instructions whose results depend on the machine.
    pub library_sites: BTreeMap<String, Vec<u32>>,
    /// By the file name of a shared library, or by the empty name for the executable.
    pub resolvers: BTreeMap<String, Vec<Resolver>>,
}

/// An input section of the linker that each process can have at an address of its own.
#[derive(Debug, Serialize, Deserialize)]
pub struct RelocatableSection {
    /// The linked address. It is outside `paged_ranges` for a constant that points to a variable.
    pub address: usize,
    /// The size in bytes.
    pub size: usize,
    /// In bytes.
    pub alignment: usize,
    /// Whether the executable has no contents for it.
    pub is_zeroed: bool,
    /// Whether an instruction or a pointer produces its address, instead of only accessing it.
    pub is_address_taken: bool,
    /// The offset of each pointer to a relocatable section, and the index of that section.
    pub pointers: Vec<(usize, usize)>,
}

/// What the guard and the build's stubs, which replace the instructions that refer to a [`RelocatableSection`], agree on.
pub mod stub_layout {
    /// The size and alignment of each stub.
    pub const STUB_SIZE: usize = 128;
    /// A stub ends with two 32-bit words: the address at which it continues, and the index of its section.
    pub const STUB_TRAILER_OFFSET: usize = STUB_SIZE - 8;
    /// The words that stubs can overwrite. They follow the address of the current table.
    pub const SLOT_COUNT: usize = 5;
    /// The offsets from that address of the slots for registers.
    pub const SPILL_OFFSETS: [usize; 4] = [8, 16, 24, 32];
    /// The offset of the slot that replaces an entry of the GOT, or has the address of a redirected function's body.
    pub const ADDRESS_SLOT_OFFSET: usize = 40;
    /// The offset of the address of the guard's function to which the initializers of lazy statics are redirected.
    pub const INITIALIZER_HOOK_OFFSET: usize = 48;
    /// The offset of the entries of the guard's log of accesses. A 16-bit cursor, in units of 8 bytes, precedes them.
    pub const ACCESS_ENTRIES_OFFSET: usize = 8;
    /// An entry has a 64-bit address and a 32-bit site index.
    pub const ACCESS_ENTRY_SIZE: usize = 16;

    /// A jump to a stub that logs accesses. The guard writes it into the code, and later restores the original.
    #[repr(C)]
    pub struct CodePatch {
        /// Of the first replaced byte.
        pub address: u32,
        /// The bytes at `address` in the executable.
        pub original: [u8; Self::LENGTH],
        /// The bytes that replace them.
        pub jump: [u8; Self::LENGTH],
    }

    impl CodePatch {
        /// The length of a jump.
        pub const LENGTH: usize = 5;

        /// Returns the bytes of the patch in memory.
        pub fn to_bytes(&self) -> Vec<u8> {
            let mut bytes = [&self.address.to_le_bytes()[..], &self.original, &self.jump].concat();
            bytes.resize(size_of::<Self>(), 0);
            bytes
        }
    }

    /// Returns the offset of the first stub, which follows the linked addresses of `section_count` sections.
    pub fn locate_first_stub(section_count: usize) -> usize {
        (section_count * 8).next_multiple_of(STUB_SIZE)
    }
}

/// The entries that one program has in a `linkme` slice.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProgramSlice {
    /// The address of the program's entry point.
    pub entry_address: usize,
    /// The addresses of the entries of all crates.
    pub section: Range<usize>,
    /// The parts of `section` that the program has, in ascending order. Several occur only if the entries are constants.
    pub parts: Vec<Range<usize>>,
}

/// The function that selects the variant of an indirect function.
#[derive(Debug, Serialize, Deserialize)]
pub struct Resolver {
    /// Its address in the file.
    pub offset: usize,
    /// The names by which other objects refer to the indirect function.
    pub exported_names: Vec<String>,
    /// How the guard makes the result independent of the real CPU.
    pub kind: ResolverKind,
}

/// The treatment of a [`Resolver`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResolverKind {
    /// The build has replaced these first bytes by code that returns the resolver's address, so it first runs under the guard.
    Deferred([u8; 8]),
    /// It selects a string function of glibc that uses only registers.
    LeafStringFunction,
    /// It selects a string function of glibc that has a stack frame.
    FramedStringFunction,
}

/// A writable static or thread-local variable. The optimizer can split a variable into several symbols of one name.
#[derive(Debug, Serialize, Deserialize)]
pub struct StaticSymbol {
    /// The variable's path, starting with its crate, or with `c` if the symbol is not mangled by rustc.
    pub name: String,
    /// The address of the first byte.
    pub address: usize,
    /// The size in bytes.
    pub size: usize,
    /// Its treatment without a declaration.
    pub class: StaticClass,
}

/// Decides whether a variable is isolated or shared if the test does not declare that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StaticClass {
    /// The test's own code defines it. Any modification needs a declaration.
    Test,
    /// Isolated. It needs a declaration if the set-up function modifies it, or if an invariant uses the test's copy.
    Workspace,
    /// Isolated. It needs a declaration if the set-up function modifies it and a host uses it.
    Dependency,
    /// Of a dependency that links a C library. Isolated, unless the set-up function modifies it.
    CWrapper,
    /// Isolated. It needs a declaration if a host modifies it, and the set-up function any variable of this class.
    C,
    /// Isolated, whatever the test declares or modifies.
    Isolated,
    /// As `Isolated`, starting from the value after the set-up function, which must own no memory.
    Inherited,
    /// As `Isolated`, starting from a value that follows the seed.
    Seeded,
    /// Shared, because no process can observe it as its own.
    Shared,
}

impl StaticClass {
    /// Whether `share_statics` and `isolate_statics` apply to the class.
    pub fn is_declarable(self) -> bool {
        matches!(self, Self::Test | Self::Workspace | Self::Dependency | Self::CWrapper | Self::C)
    }
}

/// Whether the shared library `file_name` belongs to the C or C++ runtime, which the simulator uses too.
pub fn is_runtime_library(file_name: &str) -> bool {
    let stem = file_name.split('.').next().unwrap_or_default();
    // The first is the name of a build's own copy of the loader.
    ["loader", "libc", "libm", "libpthread", "libdl", "librt", "libutil", "libgcc_s", "libstdc++"].contains(&stem)
        || stem.starts_with("ld-linux")
}
