//! The state of `rand`, `random` and `drand48` for each process. glibc has one, through which hosts would affect each other.

use crate::memory::heaps::with_side_heap;
use crate::memory::owners::Owner;
use std::collections::BTreeMap;
use std::ffi::{c_char, c_int, c_uint};
use std::sync::{Mutex, PoisonError};

/// glibc's `struct random_data`. The addresses point into a table.
#[derive(Clone, Default)]
#[repr(C)]
pub struct RandomData {
    cursors: [usize; 2],
    /// Follows the first word of the table.
    pub state_address: usize,
    parameters: [c_int; 3],
    end_address: usize,
}

/// glibc's `struct drand48_data`, which starts with the three words of the state.
pub type Rand48Data = [u64; 3];

#[derive(Clone, Default)]
pub struct Generators {
    pub random: RandomData,
    /// The table until the process calls `initstate`.
    table: [u32; 32],
    pub rand48: Rand48Data,
}

unsafe extern "C" {
    pub fn initstate_r(seed: c_uint, table: *mut c_char, size: usize, data: *mut RandomData) -> c_int;
}

/// By owner index.
static GENERATORS: Mutex<BTreeMap<usize, Box<Generators>>> = Mutex::new(BTreeMap::new());

impl Generators {
    /// A process continues from the state that constructors and the set-up function have left.
    fn new(initial: Option<&Self>) -> Box<Self> {
        let mut generators = Box::new(initial.cloned().unwrap_or_default());
        let Self { random, table, .. } = &mut *generators;
        match initial {
            // SAFETY: both pointers are valid, and the box never moves.
            None => _ = unsafe { initstate_r(1, table.as_mut_ptr().cast(), size_of_val(table), random) },
            Some(initial) if initial.random.state_address == initial.table[1..].as_ptr().addr() => {
                let offset = table.as_ptr().addr().wrapping_sub(initial.table.as_ptr().addr());
                let addresses = random.cursors.iter_mut().chain([&mut random.state_address, &mut random.end_address]);
                addresses.for_each(|address| *address = address.wrapping_add(offset));
            }
            Some(_) => {}
        }
        generators
    }
}

/// Calls `access` with the generators of the current process.
pub fn with_generators<T>(access: impl FnOnce(&mut Generators) -> T) -> T {
    let (mut all_generators, index) =
        (GENERATORS.lock().unwrap_or_else(PoisonError::into_inner), Owner::get_current().get_index());
    if !all_generators.contains_key(&index) {
        with_side_heap(|| {
            let generators = Generators::new(all_generators.get(&Owner::TEST.get_index()).map(Box::as_ref));
            all_generators.insert(index, generators);
        });
    }
    access(all_generators.get_mut(&index).expect("it has just been inserted"))
}

pub fn remove_owner(owner: Owner) {
    GENERATORS.lock().unwrap_or_else(PoisonError::into_inner).remove(&owner.get_index());
}
