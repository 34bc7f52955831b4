# A counting allocator counts nothing (open)

**Found by** a review of the build. A leak check that uses a `#[global_allocator]` passes, because the build disables that attribute.

**Not fixed.** Three designs were considered, and none was built.

| Option | Obstacle |
| --- | --- |
| Call the program's allocator | The simulator's own queues and tables grow during a host's poll, and would count as its leaks. Blocks that cross processes are freed under another copy of the counter. A wrapper of jemalloc would leave the guard's heap |
| Also call it for a second, unused block | The same counts, at twice the memory |
| End the run at a use of the allocator's statics | A program that only exports the count as a metric passes rightly today, and would fail |

**Test.** `counting_allocator_counts` is expected to fail.
