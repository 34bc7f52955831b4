//! Passes a `#[global_allocator]` of the workspace to the simulator.
#![allow(unsafe_code)]

use crate::core_facade::__relaysim::PreemptionPause;
use std::alloc::{GlobalAlloc, Layout};

/// Calls an allocator without preemption points, because the number of allocations depends on the kind of build.
pub struct UnpreemptedAllocator(pub fn() -> &'static dyn GlobalAlloc);

macro_rules! forward_calls {
    ($($name:ident($($parameter:ident: $type:ty),*) -> $output:ty;)*) => {$(
        unsafe fn $name(&self, $($parameter: $type),*) -> $output {
            let _pause = PreemptionPause::start();
            // SAFETY: the caller follows the same contract.
            unsafe { self.0().$name($($parameter),*) }
        }
    )*};
}

// SAFETY: each method calls that of one allocator.
unsafe impl GlobalAlloc for UnpreemptedAllocator {
    forward_calls! {
        alloc(layout: Layout) -> *mut u8;
        alloc_zeroed(layout: Layout) -> *mut u8;
        dealloc(block: *mut u8, layout: Layout) -> ();
        realloc(block: *mut u8, layout: Layout, size: usize) -> *mut u8;
    }
}

/// Defines a constructor that registers the static `$name`. The build inserts a call into that static's initializer.
#[doc(hidden)]
#[macro_export]
macro_rules! __relaysim_register_allocator {
    ($name:ident) => {
        #[used]
        #[unsafe(link_section = ".init_array")]
        static __RELAYSIM_CONSTRUCTOR: extern "C" fn() = {
            extern "C" fn register_allocator() {
                $crate::__relaysim::register_allocator(&$crate::__relaysim::UnpreemptedAllocator(|| &$name));
            }
            register_allocator
        };
    };
}
