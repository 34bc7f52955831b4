# What production-style programs still cost

The causes are in [thread-switches.md](thread-switches.md), [process-prefetch.md](process-prefetch.md), [dead-block-templates.md](dead-block-templates.md) and [network-cliffs.md](network-cliffs.md).
The aim is at most twice the baseline beyond a case's own work, and three times `plain` for 12,000 viewers.

## Figures

`plain` is a UDP echo through two of 40 relays, with 160 clients and 5,000 sessions. User and system time with `--release`, in ns per delivery, with start-up: the median (range) of three rounds on a
32-core AMD EPYC machine that ran nothing else. "Now" is 734d2731 with a9948612 applied. Up to seven of its cases ran at once, and four of 29d8267f. Runs of 5 virtual seconds vary most, and **differences below 1.2x are noise**.

| Case | 29d8267f | Now | Baseline | Ratio | Own work | Beyond it |
| --- | --- | --- | --- | --- | --- | --- |
| `plain`, 600 s | | 490 (458-560) | | | | |
| 12,000 viewers with gateways and access links, 600 s | | 854 (847-872) | 490 | 1.7 | | |
| 12,000 viewers with logs, spans and metrics, 600 s | | 1,578 (1,503-1,876) | 490 | **3.2** | | |
| 4 threads in `recv_from`, 5 s | 1,245 (1,184-1,388) | 1,163 (939-1,286) | 673 | 1.7 | 16 | 1.7 |
| 16 | 1,245 (1,245-1,449) | 1,122 (1,041-1,776) | 673 | 1.7 | 96 | 1.5 |
| 64 | 1,816 (1,796-2,041) | 1,612 (1,429-1,612) | 673 | 2.4 | 337 | 1.9 |
| A crossbeam channel to one thread, 30 s | 1,475 (1,472-1,508) | 1,194 (1,090-1,548) | 542 | 2.2 | 42 † | **2.1** |
| That to 16 threads, 5 s | 3,143 (2,918-3,184) | 1,918 (1,878-2,265) | 673 | 2.8 | 105 † | **2.7** |
| A thread per session, 30 s | 1,625 (1,615-1,746) | 1,114 (1,017-1,244) | 542 | 2.1 | 80 | 1.9 |
| `with_host` on 2,040 hosts at each instant, 5 s | 5,551 (5,388-5,673) | 3,653 (3,327-3,653) | 714 | 5.1 | 577 | **4.3** |
| 10,000 restarts with 256 KiB in a static; **2.7 GB written** | 1,224 (1,140-1,251) | 1,331 (1,234-1,368) | 552 | 2.4 | 346 | 1.8 |
| Of a program with tracing and metrics; 0.4 GB written | 1,284 (1,231-1,334) | 1,318 (1,288-1,592) | 552 | 2.4 | 383 | 1.7 |
| 1,000 restarts with tracing-appender | | 1,197 (1,097-1,237) | 639 | 1.9 | | |
| A log marker, and three disabled statements per packet | | 1,147 (1,140-1,174) | 528 | 2.2 | 549 | 1.1 |
| 256 static counters per packet | | 1,101 (1,040-1,101) | 535 | 2.1 | 485 | 1.2 |

The other former cliffs were at most 1.8 times their baselines in the same rounds:

| Kind | Ratios |
| --- | --- |
| 160 overlapping link rules; 250, 600 and 3,000 connected sockets on a port | 0.9; 1.5, 1.4, 1.6 |
| A full gateway; a host without free ports | 1.2; 0.8 |
| Among 12,000 hosts: partitions; faults on all; a profile with domains; clients with counters | 1.2; 1.6; 1.7; 1.1 |
| 4 of 256 counters; statics of 64 KiB and 1 MiB; a lazy table | 1.1; 1.3, 1.7; 1.1 |
| With 100 µs links, a filter and an invariant: with 16 counters; with tracing and metrics | 1.7, 1.3; 1.4, 1.0 |
| A thread-local of 64 KiB that nobody writes; that relays write; with 12,000 hosts | 1.0; 1.0; 1.2 |
| A counting allocator | 1.5 |

**Own work** is what the case adds to its baseline in a native program without sockets, as the median of three runs on another, busy machine of the same kind. That machine is slower, so the last column is optimistic
by up to about 0.2. It counts the start of each thread (48 µs) and its own table of sessions, a lookup by name and a load per host, the fresh pages of a process, the construction and use of the subscriber and the
metrics, the formatting of the statements, and atomic increments. † counts a send and a receive that never wait. With real threads on one core, crossbeam's spins alone take 8,000 and 9,600 ns of user time.

`cargo xtask bench-cliffs` repeats the main kinds with a simpler program; [the manual](../docs/performance.md#threads-and-many-hosts) has its figures.

## `with_host`

A call took 240 ns, and takes 145. It no longer allocates for the name, saves no floating-point mode, and enters the guard once instead of three times. An invariant visits its hosts in the same order each time, so each host
records its successor. That replaces the lookup of the name, and drives a prefetch. The first prefetch gave 1.6x with the rest. A second version added a stage for the guard's records, and gained nothing measurable.

## Programs that nobody had tuned for

Five programs in ordinary style, with JSON logs, metrics, 10 servers and 500 clients. One run each of the variants that alternated on one core of a busy machine:

| Program | Variants against the simplest form | Finding |
| --- | --- | --- |
| An axum gateway with reqwest, moka, governor and arc-swap | 5,000 clients 1.06x; 100 servers 1.5x; 1,000 restarts 1.0x | No function of the simulator above 3% |
| WebSocket rooms with broadcast and watch channels | 1 server or 10 clients: below 1x | With tungstenite 0.26, 70% is its own `memset` of the read buffer |
| Framed ingest | `spawn_blocking` 1.5x; `block_in_place` 1.2x; rayon, a thread per record, a writer thread and logs 1.6 to 1.7x | **A file that is written, read and removed per record: 4.9x**, a quarter of it the log of unsynced directory changes. That is 18 µs per record, where the same calls take 24 µs on a real tmpfs |
| A UDP relay with an actor per allocation | Four kinds of runtime 1.2 to 1.6x; 3,000 restarts 2.1x | A start traps three times on quanta's `cpuid`, and clears new pages |
| A TLS proxy | 5,000 clients 4.4x; 300 restarts 11x | 80% is ring's arithmetic for the added handshakes, which `use_fast_crypto` replaces |

With 5,000 clients, 500 to 1,000 servers and under 200,000 deliveries, the ingest and the relay took 1.4 to 2.2 times as long as with one server, and a quarter to half of that was system time.

## What stands in the way

| Case | Profile |
| --- | --- |
| 12,000 viewers in production style | 16% is misses in the relays' own hash tables, 15% prefetches that wait for memory, and 8% the middle of the viewers' futures. By estimate, a viewer's poll prefetches 110 lines |
| A channel to threads | 20% is crossbeam and the relay. A wake of a futex is followed by its poll too soon for a prefetch, and each return after a switch of stacks is mispredicted |
| `with_host` | Two writes of the thread pointer take 22 ns. The rest is about ten cache lines per host, and the scan displaces the relays' memory |
| Restarts | Clearing new pages (20%), and the writes of dead memory |

Attempts on the first case, each in one executable with a patched instruction or constant, in alternating slices:

| Change | Gain |
| --- | --- |
| No object prefetcher, which loads the whole subscriber | 1.00x |
| `prefetchnta` for the viewers' lines, to keep the relays' tables in the cache | 0.89 to 0.96x |
| Prefetching the sender's interface with its turn | 1.01x |
| That, and only the object's lines that differ among objects; or only those with a pointer | 1.02 to 1.06x; 1.04 to 1.05x. Not kept, because QUIC's objects were not measured |
| Twelve lines at each end of a large future | 1.05 to 1.08x. The table above lacks it |

## Open work

- **Dead memory in small blocks is still written.** Compression would shrink constant bytes, but by estimate takes longer than the write for anything with pointers. Discarding the chunks that have only dead blocks,
  and repeating the run with retention at an access, is exact. It needs an answer for output that has been streamed, snapshots and debuggers. Neither was built.
- A restart leaves [up to 640 bytes](simulator-tables.md) in the simulator's tables, or 365 without a runtime.
- `with_host` could leave the thread pointer alone if the build proved that the closure reaches no thread-local. A call for many hosts would also save the switches back.
- **arc-swap's list of threads is shared by all processes,** so each store visits every thread of the run that has used the crate: 370 µs per host with 5,000 such hosts, against 0.4 µs with ten. A list per process would
  be unsafe for an `ArcSwap` that the test shares.
- std's panic hook and its counter of thread IDs use the pager. While processes or threads keep starting, each switch copies them: 1.3 to 1.8%.
- The end of a process compares each of its statics with the initial value: 5% of a run that restarts thousands of hosts.
- `Runtime::new` and `chrono::Local` read system files, which gives each host a file system of 27 KiB.
- Each line of output is a JSON frame: 0.8 µs and 3 ns per byte in a quick build, and the runner parses each.
- `num_alive_tasks` of a host's own runtime lists the tasks of its process.
