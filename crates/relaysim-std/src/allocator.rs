//! Passes a `#[global_allocator]` of the workspace to the simulator.

/// Defines a constructor that registers the static `$name`. The build inserts a call into that static's initializer.
#[doc(hidden)]
#[macro_export]
macro_rules! __relaysim_register_allocator {
    ($name:ident) => {
        #[used]
        #[unsafe(link_section = ".init_array")]
        static __RELAYSIM_CONSTRUCTOR: extern "C" fn() = {
            extern "C" fn register_allocator() {
                $crate::__relaysim::register_allocator(&$name);
            }
            register_allocator
        };
    };
}
