# C's `fma` was a `shared_static`

Found by an independent test of linking. A call of it in a host, and also in the set-up function or an invariant, failed every seed.

The guard's `fma` calls the libm crate, which caches its variant in a static. The build took that for the state of a dependency. It is now shared, like other
caches of CPU features, at no cost. The test is `set_up_function_and_host_call_fma` in `end_to_end/sources/native_code`.
