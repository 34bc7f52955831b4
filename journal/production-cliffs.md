# What production-style programs still cost

The causes are in [thread-switches.md](thread-switches.md), [inspection-speed.md](inspection-speed.md), [process-prefetch.md](process-prefetch.md), [dead-block-templates.md](dead-block-templates.md) and [network-cliffs.md](network-cliffs.md).
The aim is at most twice the baseline beyond a case's own work, and three times `plain` for 12,000 viewers.

## Figures

`plain` is a UDP echo through two of 40 relays, with 160 clients and 5,000 sessions. User and system time with `--release`, in ns per delivery, with start-up: the median (range) of three rounds on a
32-core AMD EPYC machine (family 25, model 1) that ran nothing else. "Now" is a8e850cb. Up to six cases of both builds ran at once. Runs of 5 virtual seconds vary most, and **differences below 1.2x are noise**.

| Case | 8878bc40 | Now | Baseline | Ratio | Own work | Beyond it |
| --- | --- | --- | --- | --- | --- | --- |
| `plain`, 600 s | 428 (421-498) ‡ | 526 (508-534) | | | | |
| `plain`, 30 s | 578 (488-666) | 507 (493-559) | | | | |
| 12,000 viewers with gateways and access links, 600 s | | 865 (825-912) | 526 | 1.6 | | |
| 12,000 viewers with logs, spans and metrics, 600 s | 1,641 (1,603-1,658) | 1,564 (1,548-1,570) | 526 | **2.97** ‡ | | |
| 4 threads in `recv_from`, 5 s | | 970 (955-981) | 576 | 1.7 | 39 | 1.6 |
| 16 | | 1,123 (1,118-1,180) | 576 | 2.0 | 152 | 1.7 |
| 64 | | 1,386 (1,374-1,514) | 576 | 2.4 | 514 | 1.5 |
| A crossbeam channel to one thread, 30 s | 1,302 (1,232-1,340) | 1,156 (1,098-1,251) | 507 | 2.3 | 49 † | **2.2** |
| That to 16 threads, 5 s | 1,992 (1,850-2,566) | 1,930 (1,675-2,565) | 576 | 3.4 | 163 † | **3.1** |
| A thread per session, 30 s | | 1,176 (1,061-1,193) | 507 | 2.3 | 147 | **2.03** |
| `with_host` on 2,040 hosts at each instant, 5 s | 3,594 (3,455-4,551) | 2,026 (1,877-2,318) | 767 | 2.6 | 624 | 1.8 |
| The same, 30 s | | 1,857 (1,840-2,095) | 629 | 3.0 | 624 | 1.96 |
| 10,000 restarts with 256 KiB in a static; **2.7 GB written** | | 1,261 (1,176-1,261) | 557 | 2.3 | 577 | 1.2 |
| Of a program with tracing and metrics; 0.4 GB written | | 1,218 (1,216-1,315) | 557 | 2.2 | 98 and its starts | Below 2.0 |
| 1,000 restarts with tracing-appender | | 1,063 (1,063-1,203) | 639 | 1.7 | | |
| A fault profile with domains among 12,000 hosts | | 1,552 (1,318-1,770) | 745 | **2.1** | Not measured | |
| A log marker, and three disabled statements per packet | | 1,133 (1,122-1,157) | 493 | 2.3 | 501 | 1.3 |
| 256 static counters per packet | | 1,042 (997-1,048) | 525 | 2.0 | 511 | 1.0 |

‡ The viewers' ratio is at its limit, and depends on the load. Its baseline ran beside it at the start of each round. The old build's `plain` ran at the end, beside fewer runs, and against that the ratio is 3.7.
An earlier measurement on such a machine, over 150 s and before the prefetch of the hosts' records, gave 3.6, and 2.0 and 2.6 for the two channels beyond their own work.

The other former cliffs were at most 1.9 times their baselines in the same rounds:

| Kind | Ratios |
| --- | --- |
| 160 overlapping link rules; 250, 600 and 3,000 connected sockets on a port | 1.0; 1.5, 1.4, 1.3 |
| A full gateway with 66,000 and 72,000 connections; a host without free ports | 1.8, 1.9; 0.9 |
| Among 12,000 hosts: partitions; faults on all; clients with counters | 1.1; 1.5; 1.1 |
| 4 of 64 and of 256 counters; statics of 64 KiB and 1 MiB; a lazy table | 1.0, 1.0; 1.3, 1.6; 1.3 |
| With 100 µs links, a filter and an invariant: with 4 counters; with 16; with tracing and metrics | 1.6, 1.0; 1.6, 1.1; 1.3, 1.0 |
| A thread-local of 64 KiB that nobody writes; that relays write; with 12,000 hosts | 0.9; 1.0; 1.2 |
| A counting allocator | 1.5 |

**Own work** is what the case adds to its baseline in a native program without sockets, on one core of the same machine in the same rounds. It counts the start and end of each thread (88 µs) and its own table of sessions,
the fresh pages of a process, the use of the metrics, the formatting of the statements, and atomic increments. A fork that sets up the subscriber and the metrics takes 1.2 ms, which is more than that whole case per restart.

Two rows depend on what is counted:

| Case | Own work | ns per delivery | Beyond it |
| --- | --- | --- | --- |
| `with_host` | A lookup by name in std's `HashMap` and a load: 30 ns per call. The table has this | 624 | 1.8 |
| | A load through a reference that the invariant has kept: 0.7 ns | 15 | 2.6 |
| † A channel to 1 and to 16 threads | A send and a receive that never wait, and the threads' starts. The table has this | 49; 163 | 2.2; 3.1 |
| | Real threads on one core, with two messages per millisecond. Half of it is user time | 15,500; 28,400 | Below 0 |

So the simulator runs the channels 13 to 15 times as fast as Linux runs them without any network, but misses the aim under the strict count. That count omits crossbeam's own spinning and parking, about 15% of the profile.

`cargo xtask bench-cliffs` repeats the main kinds with a simpler program; [the manual](../docs/performance.md#threads-and-many-hosts) has its figures.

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
| 12,000 viewers in production style | 18% is misses in the relays' own hash tables, and 17% prefetches that wait for memory. By estimate, a viewer's poll prefetches 110 lines. Hiding one stall lengthens the next, so only fewer lines would help |
| A channel to threads | 20% is crossbeam and the relay, and 9% the walk of the page table for each woken thread's stack. No other function is above 6% |
| `with_host` | A call takes 60 ns, with the relays' memory that the scan displaces. [Its entry](inspection-speed.md#open-work) has the rest |
| Restarts | Clearing new pages (20%), and the writes of dead memory |

Attempts on the first case, each in one executable with a patched instruction or constant, in alternating slices:

| Change | Gain |
| --- | --- |
| No object prefetcher, which loads the whole subscriber | 1.00x |
| `prefetchnta` for the viewers' lines, to keep the relays' tables in the cache | 0.89 to 0.96x |
| Prefetching the sender's interface with its turn | 1.01x |
| That, and only the object's lines that differ among objects; or only those with a pointer | 1.02 to 1.06x; 1.04 to 1.05x. Not kept, because QUIC's objects were not measured |
| Twelve lines at each end of a large future | 1.05 to 1.08x. |

## Open work

- **Dead memory in small blocks is still written.** Compression would shrink constant bytes, but by estimate takes longer than the write for anything with pointers. Discarding the chunks that have only dead blocks,
  and repeating the run with retention at an access, is exact. It needs an answer for output that has been streamed, snapshots and debuggers. A conservative scan could also find pages that nothing reaches, and discard them without reusing their
  addresses, which keeps replay exact but not a hidden pointer. None of these was built.
- A restart leaves [up to 640 bytes](simulator-tables.md) in the simulator's tables, or 365 without a runtime.
- The viewers were not timed with `--pgo`, whose prefetch of each flow's earlier lines could cover the relays' hash tables.
- **arc-swap's list of threads is shared by all processes,** so each store visits every thread of the run that has used the crate: 370 µs per host with 5,000 such hosts, against 0.4 µs with ten. A list per process would
  be unsafe for an `ArcSwap` that the test shares. One node for all threads would let a host's guards change the path of another's loads.
- std's panic hook and its counter of thread IDs use the pager. While processes or threads keep starting, each switch copies them: 1.3 to 1.8%.
- The end of a process compares each of its statics with the initial value: 5% of a run that restarts thousands of hosts.
- `Runtime::new` and `chrono::Local` read system files, which gives each host a file system of 27 KiB.
- Each line of output is a JSON frame: 0.8 µs and 3 ns per byte in a quick build, and the runner parses each.
- `num_alive_tasks` of a host's own runtime lists the tasks of its process.
