# Memory counted for the wrong process

**Found by** an independent test of restarts.

A block counts towards the limit until the process that allocated it ends.

| Symptom | Cause | Fix | Test in `harness/memory.rs` |
| --- | --- | --- | --- |
| A client's leak of 320 MiB passed a limit of 64 | After `with_host`, the rest of the poll allocated as the inspected host | The end of the inspection selects the caller | `a_leak_of_a_live_host_keeps_counting` |
| 1 MiB of volatile `HostState` exceeded 64 MiB after 100 restarts | An invariant created each default value, so the test owned it | The host's incarnation owns it | `volatile_state_that_an_invariant_has_created_stops_counting` |

Each fix adds an indirect call or two; that time was not measured.

**Still open.** A block that one process passes to another through the test stays with the sender. The receiver's leak then stops
counting when the sender ends, and what a dead receiver holds keeps counting. `blocks_that_a_live_process_has_received_keep_counting`
and `blocks_that_a_dead_process_has_received_stop_counting` show both.

Counting a block until it is freed was built. It found the receiver's leak, but a host with a static cache of 1 MiB then exceeded 32 MiB
within 49 restarts. No exact rule exists. A move calls no allocator, and a leaked block has no pointer, so a block that its receiver has
leaked looks like one that its sender has leaked. A scan finds only holders that keep a pointer, and
[it decided verdicts by chance](bug-dead-memory-scan.md).
