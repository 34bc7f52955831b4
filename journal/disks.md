# Disk latency and faults

## Problem

Two programs that were written after public reports passed every seed: a relay that records in its forwarding task, and one that ends
on a failed write. File operations took no time and never failed. `Fault::pause` could not replace a stall, because it failed the fix too.

## Design

The file systems are in the guard, on the side heap, where no stack can be suspended. Faults and time are in the core.

| Option | Verdict |
| --- | --- |
| Classify each system call before the table serves it | Not built. It repeats the lookup of descriptors and paths, and cannot know whether a write needs a block |
| Wait inside the table | Not possible: other tasks would allocate on the side heap and reenter the table |
| The call asks before its first effect, returns, waits, and starts again | Chosen. It is the kernel's `ERESTARTSYS`. A kill during the wait leaves no effect, and the second attempt sees the disk as it then is |

Only the first request of a call can wait. A vectored write therefore became one attempt instead of one per buffer; otherwise another thread's append
could land between its parts. That also fixed a vectored call that continued after a short part.

`tokio::fs` runs each operation as a task with one poll. It now gets a stack if the disk can block at that poll, because a fault can start between the spawn and
the poll. The exit of a process spun on `yield` until those tasks had ended, which a stall would have made a livelock; it now waits on a list.

Timers have a granularity of 1 ms, so a latency of 100 µs would have been ten times too long. The remainder is carried to the host's next call.

The three faults are drawn only on request. A test that excludes `Pause` because it cannot tolerate one would otherwise start to fail, and
few programs are meant to survive `EIO`.

A failed sync leaves its blocks readable and never stores them, as Linux does. A retry that succeeds then loses them in a power loss.

## Results

Quick build, with only a profile added to the set-up:

| Program | Bug, failing seeds | Fix, failing seeds |
| --- | --- | --- |
| Recording in the forwarding task, with `DiskStall` | 199 of 200 | 0 of 2,000 |
| Ending on a failed write, with `DiskFull` and `DiskError` | 200 of 200 | 0 of 2,000 |

`shrink` reduced a stall of 1,658 ms to 414 ms, for a viewer with a timeout of 300 ms.

A wrong guess: the first test compared the hashes of one and two shards under a profile. Those differ by design, unless the schedule is saved.

## Open work

- A capacity, so that a log without rotation fills the disk by itself, and a bandwidth that operations share.
- Mappings and `msync` never wait or fail. `prepare_mapping_call` uses `EIO` for a dead process, so that must change first.
- C code that holds a `pthread` lock across a stalled call makes another thread's wait for it `unsupported`. It has no test.
- With shards, a failure has only the disk notes of its own shard.
- A host's memory limit counts network sockets, but not Unix sockets, pipes or files in `/dev/shm`.
