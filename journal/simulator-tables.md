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

| What grew | Change | Now |
| --- | --- | --- |
| The name of each thread, which a handle can outlive | The handle shares it with the process's table, which forgets it at the thread's end. The facade's `Thread` is no longer one word | Nothing |
| A dropped runtime | The process's next runtime takes over its entry once no handle is left. The identifier has a generation of 7 bits, so an old socket still finds its owner, and that its runtime is closed | One entry per 128 runtimes |
| Each `try_clone` of a socket that stays open | A closed number is forgotten, unless an epoll instance has registered it | Nothing |
| The runtimes of a dead process | Their state is dropped with its tasks | A restart of `add_process` with a runtime leaves under 640 bytes instead of 1,516 |
| The frames of a killed thread, two pages | The next stack starts 1 KiB below them, in the same mapping | Their own size |

200,000 runtimes peaked at 14 MiB instead of 214, and 200,000 named threads at 10 MiB instead of 29. `table_growth.rs` has a test for each row but the last, and the first only for a runtime's threads.

**Open.** A restart of `add_host` still leaves 365 bytes, with the record of its fault and the spare capacity of the vectors: the incarnation, its queue and its lifetime, and an entry per runtime. Reusing them needs
a generation in `IncarnationId`, and a comparison wherever the executor indexes by it. Dead frames stay resident.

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
