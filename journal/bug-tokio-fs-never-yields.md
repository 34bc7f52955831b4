# `tokio::fs` never yielded

**Found by** the independent test of the facades.

**Symptom.** No seed found a lost update across two `fs` awaits, or a missing `flush`; both show in every run on Linux. A loop on
`try_exists` was a `hang`.

**Cause.** The overlay ran each operation inside the caller's poll, and returned `Ready`.

**Fix** (`relaysim-core/src/task/file_operation.rs`). Each operation is a task, so the seed orders it and its caller's resumption
separately. The drop of a runtime, and the return of a host's future, wait for unfinished operations, as tokio does for writes.

The standard streams, and input files without `virtualize_std`, still make the call in the caller's poll, and yield afterwards. No
other task can observe that order, and a `real_file` error keeps the caller's line.

**Rejected.** A simulated `spawn_blocking` would also take a stack and a set of thread-locals per operation, although none waits.

**Two regressions,** which an independent test found. A host that returned an error first waited for its unflushed write, and a triggered
restart then discarded the error; now only `Ok` waits. And 200 hosts that each made 5,000 reads at their start were a `livelock`; now
one operation in 16 counts towards that limit. Exempting all would leave an endless loop to the run timeout.

**Cost.** A spawn and two polls per operation. After `virtualize_std`, an `unsupported` error inside `tokio::fs` has no line of the
caller.

**Tests.** `conformance/std_files.rs` and `end_to_end/sources/processes/files.rs`.
