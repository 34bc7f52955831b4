# A counting allocator counted nothing

**Found by** a review of the build. A leak check that used a `#[global_allocator]` always passed, because the build disables that attribute.

**Fix.** For a wrapper of `System`, the build also adds a constructor that registers the static with the guard. The guard passes it each
Rust allocation of a task, and `System` comes back to the guard's `malloc`, so addresses stay reproducible.

| Obstacle | Solution |
| --- | --- |
| The simulator's queues grow during a host's poll, and would count as its leaks | No call is passed on while the simulator's state is borrowed |
| Another process frees a block, under its own copy of the counter | A table has each block's process, and the block waits for that one's next call. If it is dead, the block is leaked |
| A counter in the test's own code would need `isolate_statics` | A static that the allocator writes is isolated without a declaration |

Ending the run at a read of the counter was rejected: a program that only exports it as a metric would fail.

**Cost.** Each allocation tests one more flag. With such an allocator, it also makes several lookups in B-trees. Neither time was measured.
The table counts towards the memory limit.

**Wrappers of jemalloc, mimalloc and snmalloc** first stayed disabled, because their memory would be outside the guard's heap. The build now edits those
crates so that they call `System` (`wrapper_of_mimalloc_counts_a_leak`). A wrapper that names another allocator or `usable_size` stays disabled, with the
build's note, and so does an allocator without a wrapper, whose own statistics stay 0. An independent test found that the first edit did not compile in the 2015 edition, that it
linked mimalloc's constructor, which reads the clock, and that an alias such as `SystemAllocator` was no longer recognized.

Another independent test found three faults of correct programs:

| Symptom | Cause | Fix |
| --- | --- | --- |
| An allocator with a thread-local that has a destructor aborted at the first `thread::spawn` | The guard's list of destructors grew through that allocator, which added to the borrowed list | The list uses the guard's allocator |
| An allocator with a static pool corrupted memory once two hosts ran it | Every process has its own bytes at that address, and the simulator uses a task's blocks from any process | A heap block replaces each block outside the heap and the mappings. The original stays allocated, so counts are right. `SystemTime` no longer makes a file a wrapper of `System` |
| A leak check counted 856 bytes per dropped runtime, and 470 per dropped `UnixListener` | A runtime's state stays for its handles, and the table of names kept dead sockets | That state is the simulator's, and each `bind` removes the dead names |

The allocator of `sources/statics/allocator.rs` now has both features, and `threads_runtimes_and_unix_sockets_leak_nothing` shows the third fault.
A generic wrapper whose argument is an alias of `System` was not called; it now is, if its own file implements it.

`statistics_of_an_allocator_count_a_leak` and `wrapper_that_calls_usable_size_counts_a_leak` are expected to fail. They use a small substitute for jemalloc.

**Tests.** `sources/statics/allocator.rs` finds a leak, and has equal counts after each of 18 sessions without one.
A later check ran five programs in one test, with and without `--release`: `cap`, `stats_alloc`, two allocators of their own and none. Each count was
constant over 55 sessions, before and after a restart, and rose by exactly the planted leak.
