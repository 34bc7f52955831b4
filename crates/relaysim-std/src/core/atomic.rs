//! As in core. Each operation is a [preemption point](super::__relaysim::reach_atomic_point).
#![allow(unsafe_code)]

use super::__relaysim::reach_atomic_point;
use core::sync::atomic as real;
pub use core::sync::atomic::*;
use core::{fmt, ops, ptr};

macro_rules! forward_operations {
    ($($name:ident$(<$function:ident: $bound:path>)?($($parameter:ident: $type:ty),*) -> $output:ty;)*) => {$(
        /// As in core.
        #[inline(always)]
        #[track_caller]
        #[allow(deprecated)]
        pub fn $name$(<$function: $bound>)?(&self, $($parameter: $type),*) -> $output {
            reach_atomic_point(ptr::from_ref(self).addr(), size_of::<$output>() > 0);
            self.0.$name($($parameter),*)
        }
    )*};
}

macro_rules! define_atomic {
    ($name:ident$(<$generic:ident>)?, $value:ty, $($operations:tt)*) => {
        /// As in core.
        #[repr(transparent)]
        pub struct $name$(<$generic>)?(real::$name$(<$generic>)?);

        impl$(<$generic>)? $name$(<$generic>)? {
            /// As in core.
            #[inline(always)]
            #[must_use]
            pub const fn new(value: $value) -> Self {
                Self(real::$name::new(value))
            }

            /// As in core.
            ///
            /// # Safety
            /// As in core.
            #[inline(always)]
            pub const unsafe fn from_ptr<'a>(pointer: *mut $value) -> &'a Self {
                // SAFETY: the type has the layout of the real one, whose contract the caller follows.
                unsafe { &*pointer.cast() }
            }

            /// As in core.
            #[inline(always)]
            pub const fn as_ptr(&self) -> *mut $value {
                self.0.as_ptr()
            }

            /// As in core.
            #[inline(always)]
            pub fn get_mut(&mut self) -> &mut $value {
                self.0.get_mut()
            }

            /// As in core.
            #[inline(always)]
            pub const fn into_inner(self) -> $value {
                self.0.into_inner()
            }

            forward_operations! {
                load(order: Ordering) -> $value;
                store(value: $value, order: Ordering) -> ();
                swap(value: $value, order: Ordering) -> $value;
                compare_and_swap(current: $value, new: $value, order: Ordering) -> $value;
                compare_exchange(current: $value, new: $value, success: Ordering, failure: Ordering) -> Result<$value, $value>;
                compare_exchange_weak(current: $value, new: $value, success: Ordering, failure: Ordering) -> Result<$value, $value>;
                fetch_update<F: FnMut($value) -> Option<$value>>(set: Ordering, fetch: Ordering, update: F) -> Result<$value, $value>;
                try_update<F: FnMut($value) -> Option<$value>>(set: Ordering, fetch: Ordering, update: F) -> Result<$value, $value>;
                update<F: FnMut($value) -> $value>(set: Ordering, fetch: Ordering, update: F) -> $value;
                $($operations)*
            }
        }

        impl$(<$generic>)? Default for $name$(<$generic>)? {
            #[inline(always)]
            fn default() -> Self {
                Self(Default::default())
            }
        }

        impl$(<$generic>)? From<$value> for $name$(<$generic>)? {
            #[inline(always)]
            fn from(value: $value) -> Self {
                Self::new(value)
            }
        }

        impl$(<$generic>)? fmt::Debug for $name$(<$generic>)? {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        /// For later additions.
        impl$(<$generic>)? ops::Deref for $name$(<$generic>)? {
            type Target = real::$name$(<$generic>)?;

            #[inline(always)]
            fn deref(&self) -> &Self::Target {
                &self.0
            }
        }
    };
}

macro_rules! define_integers {
    ($($name:ident: $value:ty),*) => {$(
        define_atomic! {
            $name, $value,
            fetch_add(value: $value, order: Ordering) -> $value;
            fetch_sub(value: $value, order: Ordering) -> $value;
            fetch_and(value: $value, order: Ordering) -> $value;
            fetch_nand(value: $value, order: Ordering) -> $value;
            fetch_or(value: $value, order: Ordering) -> $value;
            fetch_xor(value: $value, order: Ordering) -> $value;
            fetch_max(value: $value, order: Ordering) -> $value;
            fetch_min(value: $value, order: Ordering) -> $value;
        }
    )*};
}

define_integers!(AtomicI8: i8, AtomicI16: i16, AtomicI32: i32, AtomicI64: i64, AtomicIsize: isize);
define_integers!(AtomicU8: u8, AtomicU16: u16, AtomicU32: u32, AtomicU64: u64, AtomicUsize: usize);

define_atomic! {
    AtomicBool, bool,
    fetch_and(value: bool, order: Ordering) -> bool;
    fetch_nand(value: bool, order: Ordering) -> bool;
    fetch_or(value: bool, order: Ordering) -> bool;
    fetch_xor(value: bool, order: Ordering) -> bool;
    fetch_not(order: Ordering) -> bool;
}

define_atomic! {
    AtomicPtr<T>, *mut T,
    fetch_ptr_add(count: usize, order: Ordering) -> *mut T;
    fetch_ptr_sub(count: usize, order: Ordering) -> *mut T;
    fetch_byte_add(count: usize, order: Ordering) -> *mut T;
    fetch_byte_sub(count: usize, order: Ordering) -> *mut T;
    fetch_and(value: usize, order: Ordering) -> *mut T;
    fetch_or(value: usize, order: Ordering) -> *mut T;
    fetch_xor(value: usize, order: Ordering) -> *mut T;
}

impl<T> fmt::Pointer for AtomicPtr<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// As in core.
#[allow(clippy::declare_interior_mutable_const)]
pub const ATOMIC_BOOL_INIT: AtomicBool = AtomicBool::new(false);
/// As in core.
#[allow(clippy::declare_interior_mutable_const)]
pub const ATOMIC_ISIZE_INIT: AtomicIsize = AtomicIsize::new(0);
/// As in core.
#[allow(clippy::declare_interior_mutable_const)]
pub const ATOMIC_USIZE_INIT: AtomicUsize = AtomicUsize::new(0);

/// As in core.
pub fn spin_loop_hint() {
    super::__relaysim::spin_loop();
}
