# What production-style programs still cost

The causes are in [thread-switches.md](thread-switches.md), [process-prefetch.md](process-prefetch.md), [dead-block-templates.md](dead-block-templates.md) and [network-cliffs.md](network-cliffs.md).
The aim is at most twice the baseline beyond a case's own work, and three times `plain` for 12,000 viewers.

## Figures

`plain` is a UDP echo through two of 40 relays, with 160 clients and 5,000 sessions. User and system time with `--release`, in ns per delivery or call, with start-up: the median (range) of three rounds in which
the builds alternate on one core. The machine (AMD family 25) had a load of about 100 on 32 cores, so **differences below 1.3x are noise**. The later build also preempts threads, which the earlier one did not.

| Case | d206ca7b | 43290e81 | Baseline | Ratio now |
| --- | --- | --- | --- | --- |
| `plain`, 10 s | 697 (545-727) | 707 (525-1,000) | | |
| One thread in `recv_from` | 1,313 (1,222-1,646) | 1,202 (859-1,253) | `plain` | 1.7 |
| 4 such threads | 1,959 (1,612-2,408) | 1,469 (1,286-1,551) | `plain` | **2.1** |
| 16 | 2,918 (2,857-3,163) | 2,673 (2,265-3,224) | `plain` | **3.8** |
| 64 | 3,388 (3,204-4,184) | 2,735 (2,673-2,939) | `plain` | **3.9** |
| A crossbeam channel to one thread | 2,162 (2,040-2,253) | 2,263 (1,990-2,354) | `plain` | **3.2** |
| That to 16 threads | 5,388 (4,918-5,653) | 5,551 (4,898-5,653) | `plain` | **7.9** |
| A thread per session | 3,848 (3,283-3,939) | 3,202 (2,818-3,253) | `plain` | **4.5** |
| 10,000 concurrent calls of `spawn_blocking` | 9,167 (8,100-11,633) | 7,467 (6,600-9,167) | 10 calls: 1,733 | **4.3** |
| `with_host` on 2,040 hosts at each instant | 6,184 (6,000-6,204) | 6,816 (5,531-7,571) | No invariant: 1,122 | **6.1** |
| A log marker, and three disabled statements per packet | 1,616 (1,444-1,636) | 1,444 (1,212-1,465) | No marker: 758 | 1.9 |
| `plain`, 30 s | 689 (656-699) | 709 (599-729) | | |
| 10,000 restarts | 709 (575-816) | 722 (599-883) | `plain` | 1.0 |
| With 8 threads each | 1,766 (1,759-1,873) | 1,294 (883-1,749) | The restarts | 1.8 |
| With 256 KiB in a static; 2.7 GB written | 2,763 (1,462-5,736) | 1,682 (1,502-1,699) | The restarts | **2.3** |
| Of a program with tracing and metrics; 0.4 GB written | 1,699 (1,612-2,157) | 1,773 (1,391-1,993) | The restarts | **2.5** |
| 1,000 restarts with tracing-appender; 59 MiB written | 1,639 (1,445-1,669) | 1,615 (1,495-2,094) | No restart: 803 | 2.0 |
| 12,000 viewers | 1,334 (1,231-1,819) | 1,331 (1,271-1,385) | `plain` | 1.9 |
| With gateways and access links | 1,534 (1,456-1,724) | 1,524 (1,487-1,727) | `plain` | 2.1 |
| With logs, spans and metrics | 2,970 (2,896-3,224) | 2,953 (2,803-2,960) | `plain` | **4.2** |
| `plain`, 300 s | | 612 (577-696) | | |
| 12,000 viewers with gateways and access links | | 1,198 (1,117-1,214) | `plain` | 2.0 |
| 12,000 viewers with logs, spans and metrics | | 2,179 (1,852-2,446) | `plain` | **3.6** |

No ratio excludes the case's own work. The relays' metrics and maps alone make 160 clients 2.8 times `plain` (one run). The process prefetch [gains 1.28x by itself](process-prefetch.md#results), and why this series does not show that is unknown.
In one run each at d206ca7b, the cases of overlapping link rules, connected sockets, exhausted ports, faults among 12,000 hosts, statics and counting allocators were at most 1.6 times their baselines.

`cargo xtask bench-cliffs` repeats the main kinds with a simpler program; [the manual](../docs/performance.md#threads-and-many-hosts) has its figures.

## What stands in the way

| Case | Profile |
| --- | --- |
| 12,000 viewers in production style | 30% is the relays' own loop with its maps and metrics, and 15% is prefetches that wait for the TLB. 900 MiB are resident |
| Many threads | No part is above 10%. Each resumption has a cold stack page, thread-locals, descriptor and socket. In the channel cases, 9% was the count of spins for preemption |
| `with_host` | About 0.3 µs for each of 20 calls per delivery: two switches of the thread pointer (21%), the host's name (18%) and the inspection's table (15%) |
| A log marker | `core::fmt` |
| Restarts | The writes of dead memory, and the program's own start |

## Open work

- **Dead memory in small blocks is still written.** Compression would shrink constant bytes, but by estimate takes longer than the write for anything with pointers. Discarding the chunks that have only dead blocks,
  and repeating the run with retention at an access, is exact. It needs an answer for output that has been streamed, snapshots and debuggers. Neither was built.
- **arc-swap's list of threads is shared by all processes,** so each store visits every thread of the run that has used the crate: 370 µs per host with 5,000 such hosts, against 0.4 µs with ten. A list per process would
  be unsafe for an `ArcSwap` that the test shares.
- `Runtime::new` and `chrono::Local` read system files, which gives each host a file system of 27 KiB.
- Each line of output is a JSON frame: 0.8 µs and 3 ns per byte in a quick build, and the runner parses each.
- `num_alive_tasks` of a host's own runtime lists the tasks of its process.
- `Network` still has the methods that belong to a host's sockets and ports.
