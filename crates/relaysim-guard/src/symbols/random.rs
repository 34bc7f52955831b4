//! C's pseudorandom functions, as glibc's reentrant ones over the state of the current process.

use crate::policy::c_generators::{Rand48Data, RandomData, initstate_r, with_generators};
use std::ffi::{c_char, c_int, c_long, c_uint, c_ushort};
use std::ptr;

unsafe extern "C" {
    fn random_r(data: *mut RandomData, result: *mut i32) -> c_int;
    fn srandom_r(seed: c_uint, data: *mut RandomData) -> c_int;
    fn setstate_r(table: *mut c_char, data: *mut RandomData) -> c_int;
    fn drand48_r(data: *mut Rand48Data, result: *mut f64) -> c_int;
    fn lrand48_r(data: *mut Rand48Data, result: *mut c_long) -> c_int;
    fn mrand48_r(data: *mut Rand48Data, result: *mut c_long) -> c_int;
    fn srand48_r(seed: c_long, data: *mut Rand48Data) -> c_int;
    fn seed48_r(seed: *mut c_ushort, data: *mut Rand48Data) -> c_int;
}

macro_rules! define_draws {
    ($($name:ident -> $output:ty = $function:ident($field:ident);)+) => {$(
        #[unsafe(no_mangle)]
        extern "C" fn $name() -> $output {
            let mut result = Default::default();
            // SAFETY: the state is initialized, and `result` outlives the call.
            with_generators(|generators| unsafe { $function(&mut generators.$field, &mut result) });
            result.into()
        }
    )+};
}

define_draws! {
    rand -> c_int = random_r(random);
    random -> c_long = random_r(random);
    drand48 -> f64 = drand48_r(rand48);
    lrand48 -> c_long = lrand48_r(rand48);
    mrand48 -> c_long = mrand48_r(rand48);
}

#[unsafe(no_mangle)]
extern "C" fn srandom(seed: c_uint) {
    // SAFETY: the state is initialized.
    with_generators(|generators| unsafe { srandom_r(seed, &mut generators.random) });
}

#[unsafe(no_mangle)]
extern "C" fn srand(seed: c_uint) {
    srandom(seed);
}

#[unsafe(no_mangle)]
extern "C" fn srand48(seed: c_long) {
    // SAFETY: the state is initialized.
    with_generators(|generators| unsafe { srand48_r(seed, &mut generators.rand48) });
}

#[unsafe(no_mangle)]
unsafe extern "C" fn seed48(seed: *mut c_ushort) -> *mut c_ushort {
    // SAFETY: `seed` has three words. The call saves the previous three after those of the state.
    with_generators(|generators| unsafe {
        seed48_r(seed, &mut generators.rand48);
        generators.rand48.as_mut_ptr().cast::<c_ushort>().add(3)
    })
}

/// Returns the previous table, or null if `select_table` fails.
fn replace_table(select_table: impl FnOnce(&mut RandomData) -> c_int) -> *mut c_char {
    with_generators(|generators| {
        let previous_table = (generators.random.state_address - size_of::<i32>()) as *mut c_char;
        if select_table(&mut generators.random) == 0 { previous_table } else { ptr::null_mut() }
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn initstate(seed: c_uint, table: *mut c_char, size: usize) -> *mut c_char {
    // SAFETY: `table` has `size` bytes.
    replace_table(|data| unsafe { initstate_r(seed, table, size, data) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn setstate(table: *mut c_char) -> *mut c_char {
    // SAFETY: `initstate` has initialized `table`.
    replace_table(|data| unsafe { setstate_r(table, data) })
}
