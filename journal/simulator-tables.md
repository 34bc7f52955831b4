# What grows with a run, and a limit per host

## Tables outside the network

Peak resident memory of a quick build, with 20,000 and 100,000 repetitions of one operation by one client:

| Operation | Growth |
| --- | --- |
| A timer, `spawn_blocking`, a thread, a `LocalSet`, a signal listener, a Unix socket pair, `println!`, a marker and a value | None |
| Writing and removing a file, under one name or many; reading missing files | None; the first two level off at 34 MiB |
| A thread with a new name | 80 bytes each |
| Building and dropping a tokio runtime | 0.9 to 1.1 KiB each |

With 10,000 and 100,000 restarts of 100 hosts, each restart of `add_host` leaves 2.0 KiB, and each of `add_process` 10.8 KiB. The difference is probably the frames of its
blocked main thread, which must stay because a list of the test can link to them.

**Open.** None of the three was fixed. A runtime's state stays for its handles, and the tables of incarnations are indexed by a number that is never reused. A million
runtimes or restarts would reach the default limit, and the error would name the simulator. Dead frames could move to the swap files.

## A limit per host

The run's limit adds up all hosts, so a viewer's receive buffers failed a proxy that queued at most 11 MiB.

| Where to check | Verdict |
| --- | --- |
| In the allocator and in each write | Exact, but the network would need a counter per host on its hot path, and a kill cannot start inside either |
| An event that does not count as pending | Keeps `deadlock`, but an idle shard would handle it after its epoch |
| A task of the limited process, every 100 ms | Chosen. Its order, its trace, and the ties between shards need no new rule |

The allocator keeps each process's peak, so only the socket buffers are sampled. Counting starts with the first limit: a loop of allocations took 27 ns instead of 17 ns each.

**Open.** The last 100 ms of a run are not checked. Mappings do not count. A process that grows a block of the set-up function is charged for it slightly earlier with shards. No
fault profile draws such a limit.
