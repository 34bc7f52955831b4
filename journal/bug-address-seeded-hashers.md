# Hashers followed the build, and fastrand 1 followed nothing

Found by the independent tests of replay, of faults and of the guard.

A saved schedule gave another hash in another kind of build if the code iterated a hashbrown or ahash map. foldhash and ahash mix
addresses of stack slots, statics and functions into their seeds. fastrand 1 hashes the clock and the thread ID, so two hosts drew equal numbers.

The rustc wrapper now compiles these crates from a copy with one edited file, as it does `libc`. The addresses become a constant, and the
state that the guard already seeds remains. fastrand 1 hashes a `RandomState` instead of the clock. A `[patch]`, as for `log`, would need
an entry per version series, and would compile the crates of build scripts again.

A release whose source lacks a pattern is compiled unchanged, and then has the old fault.

`end_to_end/native_code.rs` compares the hash of `hashers_are_sent` between a static and a dynamic build, and has `fastrand_1_differs_between_processes`.

**Remaining.** Code that sends an address, or orders values by their addresses, can still give another hash in another kind of build. No fix
exists: two builds have other code and other stack frames, so their addresses differ. The manual's promise now names that condition. A bundle
stores its build, so `replay` is not affected.
