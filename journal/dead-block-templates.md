# Restarts, counting allocators and log markers

Three cliffs of ordinary production code, measured on a UDP echo through 40 relays with 3 million deliveries. Times are CPU seconds of one run on a busy
machine, so only ratios to the same build's baseline mean much. The old build had fat LTO, and the new one thin LTO.

## Dead processes wrote 4 MiB each

tracing-appender initializes a ring of 128,000 slots, which a static and a blocked thread keep. Dead memory must stay readable, so it went to a
[swap file](bug-dead-memory-scan.md#swap-files): 41 GB for 10,000 restarts.

| Option | Verdict |
| --- | --- |
| Discard it, and fail at an access | Breaks tests that keep a value of a dead process |
| Discard it, and repeat the run with retention at an access | Output that has been streamed would be repeated, and a replay would still write everything |
| Compress it, and restore pages in a fault handler | By estimate slower than the write, and each restored page splits a mapping |
| Map an earlier equal block's file privately, and copy only the differing pages | Chosen. It needs no handler, and keeps every byte |

Blocks of 512 KiB or more are aligned to pages. Eight templates are kept. A block with more than 1/32 of its pages different becomes one itself.

| 10,000 restarts (baseline without restarts: 2.4 to 3.1 s) | Time | Written | Peak memory |
| --- | --- | --- | --- |
| Before, extrapolated from 1,000 restarts (7.6 s, 3,884 MiB) | Over 50 s | 39 GiB | |
| Templates | 37.0 s | 592 MiB | 1,120 MiB |
| Also a window per pass, huge pages beyond the limit, and none for the owner table | 20.9 s | 578 MiB | 764 MiB |

A C program that maps and initializes that ring takes 1.18 ms, so the case's own work is 11.8 s, and the ratio beyond it is 20.9 / (3.1 + 11.8) = 1.4.
With 1,000 restarts it is 5.3 / (3.1 + 1.2) = 1.2.

In the profile of the second row, 16% was listing the blocks: each pass, one per 64 MiB, listed the whole heap. Pass n now lists what the heap gained
in 4 times the lowest set bit of n passes. The three changes of the third row were not timed separately.

**What stays.** Dead memory in small blocks, or with different contents, is still written: 10,000 restarts with 256 KiB in a static take 2.0 times
their baseline (2.9 before) and write 2.7 GB. A program with tracing and metrics takes 2.9 times (3.7 before), and its own start-up was not separated. Only discarding
removes that, and it needs proof that nothing can reach the memory. Beyond 12,000 large blocks, the rest are written whole, to spare the kernel's mappings.

**Stacks.** A kill unmapped each thread's stack below its frames, and its successor mapped and protected a new one. Each mapping now has 512 KiB of spare room, and the next stack starts below the dead frames
without a system call. 10,000 restarts with 8 threads each took 960 ns per delivery (820-1,100) instead of 2,090 (2,000-2,170), in two alternating rounds.

## Counting allocators

Each allocation and free made five B-tree operations. A vector by process and one hash table replace them: 2.2 times the baseline before, and 1.4 and 1.7 in two
runs after, including the allocator's own counting. The rest is that table and the calls that ask whether a task is running. Deriving the source from the owner table would
remove the first, but only for a wrapper that returns `System`'s pointer, and a process can change its allocator.

## Log markers

With one marker, three disabled `debug!` statements per packet, of nine integers each, are formatted and searched.

| Change | Ratio to the baseline |
| --- | --- |
| Before | 3.4 |
| One allocation per text instead of a growing one; no switch of stacks without a match | 2.9 |
| `str::contains` for up to four texts; no `memcpy` for pieces of up to four bytes | 2.1 |
| `set_log_watch_level("info")` | 1.0 |

The automaton was 11% of the profile, because its prefilter is a feature that the build must not enable in the user's graph. What remains is `core::fmt`. No exact rule can
skip it: an argument can contain the text, and `Arguments` does not tell its types. Learning from a site's first messages would be a heuristic. The default therefore stays exact.
