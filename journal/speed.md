# Where a run's time goes

## Problem

At the baseline a full-size `relay-chain` run took about 2,400 ns per delivery, 142 s. 60 s needs 1,000 ns on the
slowest farm machine.

## Method

Eight one-core AMD EPYC VMs with busy neighbours: the same binary varies by 2x between machines and by 30% between
minutes. Alternating runs therefore resolve only large changes. The later comparisons ran all variants at once on one
core and compared CPU time, which repeats within 1-2%. Instruction counts are callgrind's, with 1,000 sessions.

## The first wrong guess: that only memory matters

A 100-session run fits in the L2 cache, and still took 950 ns per delivery. The estimate had been 300. Callgrind counted
4,920 instructions per delivery with LTO: about 2,400 in the simulator and 2,500 in the application, tokio and std, of
which SipHash alone was 740. These machines retire about 5 of those instructions per nanosecond. So both halves had to
shrink: the misses (working-set-prefetch.md) and the instructions.

## Each change by itself

Full size, 40 virtual seconds, ns per delivery, median (range) over eight machines, one alternating run each:

| Cumulative change | Result | Own gain |
| --- | --- | --- |
| Baseline | 2,515 (2,159-3,291) | |
| Fat LTO, one codegen unit | 2,074 (1,558-2,775) | 17%; faster on 8 of 8 |
| `-C passes=lower-atomic` | 2,011 (1,256-2,479) | 3%; faster on 6 of 8 |
| Channels without padding and with 4 slots per block | 1,923 (1,292-2,900) | Within noise. Kept, because it makes a channel small enough to prefetch |

An earlier comparison on a loaded machine had found LTO within noise and left it off (build-profile.md).

Concurrent runs on one core, three machines:

| Change | Without | With | Own gain |
| --- | --- | --- | --- |
| LLVM inline thresholds of 600 and 2,000 (4,920 to 4,440 instructions) | 1,645, 1,585, 2,344 | 1,521, 1,506, 2,228 | 5-8%; none on `nightly` or `media` |

These were measured only in instructions per delivery, or only together with the prefetcher:

| Change | Evidence |
| --- | --- |
| Join state only on demand, so that a spawn is one allocation; no task list per incarnation; `abort` does not read the slot | `abort`, `Completion::drop` and `remove_task` were 4.8% of the profile; `abort` is now 0.3% |
| Host index computed from the IPv4 address; a direct-mapped cache of link rules; wyrand for SplitMix64 | The send path went from about 790 to 510 instructions |
| rapidhashMicro for XXH3-64 on payloads | 101 to 97 instructions: a wrong guess, a third had been expected |

## Tried without gain

| Attempt | Result |
| --- | --- |
| 2 slots per channel block | 1,383, 1,843, 1,231, 1,233, 1,549, 1,564 against 1,243, 1,851, 1,112, 1,278, 1,515, 1,698 with 4 |
| `prefetchnta`, to keep working sets out of L2 | 1,647, 1,592, 2,347 against 1,645, 1,585, 2,344 |

## What remained after the first pass

In the last profile, no single instruction has more than 4.3% of the time. The largest are loads from the application's
own hash tables whose address depends on a SipHash of the packet: the entry of the retransmit table (4.3%) and the
control bytes (4.6%). Nothing that the simulator knows predicts them. The 24 hottest instructions, nearly all misses,
are 30% together. Removing every one would leave about 1,000 ns on a typical machine, and the slowest machines are 1.5x
slower than that.

Not tried: running the tasks of one spawn site together, for the branch predictor; keeping an emptied wheel chunk
linked (linking and unlinking are 3%); removing the borrow flag of the world (240 instructions per delivery); a
single-threaded channel in place of tokio's, which would no longer test the user's own tokio. Running one host ahead of
the others by the minimum link latency would give real locality, but virtual time would then advance while other hosts
have runnable tasks.

## Second pass: the benchmark workloads

The variants of a row ran at once on one core of a 32-core VM at a load average of 45-130, three times. Figures are CPU
ns per operation, set-up included; compare only within a row. Trace hashes were equal within each row.

| Change | Workload | Without | With | Own gain |
| --- | --- | --- | --- | --- |
| Statics compared only if a host can restart, and wheel links apart from entries | `media` | 253, 276, 329 | 210, 235, 267 | 15-19% |
| | `nightly` | 810, 835, 1,282 | 730, 774, 1,119 | 7-13% |
| | `timers` | 22, 30, 31 | 19, 26, 28 | 10-14% |
| One socket lookup per receive; no port hashing for a host's first port; aligned hosts and sockets | `media` | 210, 235, 267 | 205, 235, 263 | 0-2% |
| Predicted tasks prefetched in order of arrival; a queued header before its length is read | `media` | 267, 281, 302 | 260, 274, 295 | 2%; none on `nightly` |
| UDP futures always inlined; error branches cold; no draw for a fixed latency; headers 32 ahead | `media` | 244, 295, 318 | 228, 267, 286 | 7-10%; none on `nightly` |
| The end of a large future, and a tick's UDP sockets, prefetched | `sockets` | 2,425, 2,454, 2,554 | 1,969, 1,997, 2,068 | 19% |
| | `restart` | 1,170, 1,319, 1,346 | 952, 1,047, 1,129 | 16-21% |
| | `video` | 1,633, 1,887, 2,054 | 1,593, 1,686, 1,874 | 2-11% |
| | `nightly` | 512, 599, 832 | 498, 585, 814 | 2-3% |
| All of the above | `relay-chain` | 2,084, 2,211, 2,319 | 2,071, 2,193, 2,297 | 1% |
| Single cache lines prefetched, not pairs | `relay-chain` | 1,944, 2,170, 2,286 | 1,923, 2,134, 2,250 | 1-2%; noise elsewhere |

The changes within a row were not timed separately. In the first, statics were 10% of both profiles.

- **Wrong guess: the receive path.** Slab lookups and port hashing were prominent in instruction counts, and removing
  them gained 2% at most. The call around the receive mattered more: std's `PollFn::poll` stayed a separate function, which
  built a `SocketAddr` that `media` never reads.
- **Large futures.** A task with a 1,500-byte buffer has its state after the buffer. Only the first 8 or 20 lines were
  prefetched, so one load of the state was 17% of `sockets`.
- **Arming 1,000,000 timers** is 75% page clearing in the kernel of that VM. A distant tick's first chunk now holds one entry,
  which took the process from 274 to 115 MiB. On a quiet machine the fixed cost is 0.08 s, against 0.11-0.68 s at the
  baseline and 0.09-0.12 s on tokio. Replacing a timer took 26 ns there against the baseline's 22; the cause was not found.

### Does the heap scan hurt any workload?

Measured before the last three changes:

| Workload | Without the scan | With |
| --- | --- | --- |
| `nightly` | 1,002, 1,017, 1,104 | 770, 774, 843 |
| `media` | 329, 341, 350 | 260, 274, 295 |
| `video` | 2,202, 2,449, 2,657 | 2,155, 2,396, 2,657 |
| `timers` | 36, 36, 54 | 36, 36, 55 |
| `sockets` | 1,909, 2,059, 2,538 | 1,965, 2,174, 2,641 |
| `idle` | 273, 293, 323 | 313, 323, 353 |

It cost `idle` 9-15%, so a run with fewer than 1,024 tasks no longer scans. It cost `sockets` 3-6%, which led to the large
futures above. `restart` could not be compared: it failed as `shared_static` until its adapter shared the counters.

### Tried without gain

Change in time, over three pairs each:

| Setting | `relay-chain` | `nightly` |
| --- | --- | --- |
| 3 or 12 tasks ahead, not 6 | 0 to +1% | -1 to +2% |
| 64 lines per step, not 24 | +1% | +2 to +3% |
| Two steps between loading a slot and reading it | 0 to +2% | -1 to +1% |
| Rescanning 8x less often; 4x more often | +1 to +2%; 0% | -1 to +1%; not run |
| A scan threshold 4x higher | +6 to +12% | Not run |
| Working sets of 32 lines, not 56 | 0 to +3% | Not run |
| No shared blocks in working sets | Not run | +2 to +5% |
| A flow table 4x smaller | Not run | +2 to +5% |
| Prefetching the allocator's next free block (`video`: -1 to -3%) | 0 to -1% | 0% |

### What remained after the second pass

- **`media`, 174 ns against 150.** Before the inlining it ran 1,670 instructions per delivery: 487 to send, 303 in the
  two socket futures, 201 on arrival, and 180 in the two hashes. No instruction had more than 4.2% of the time. The borrow
  flag and thread-local access are 90 instructions, random draws 66 and divisions 15; all three were left alone.
- **`nightly`, 60 s and 2.4x against 3x.** It is bound by memory. Issuing prefetches is 15% of the profile, and the
  workload's own loads of its per-node state are 12%. A packet that reaches a server wakes no task, so nothing predicts its
  state. 3x needs 377 ns, a fifth less.
- **12,000 sessions, 194 s or more against 180.** A delivery costs only 9% more than at 5,000 sessions (1,364 against
  1,249 ns in the same round), so this is the full-size miss again.

## Third pass: waves, deadlines and pages

At 6ae8ab3 the p99 on farm machines was twice the target. By then those machines were AMD EPYC family 26 instead of 25. They ran
a 100-session test at 640 ns per delivery and the full size at 1,250, so memory was half of the time.

Variants were switched by a flag in one executable where possible, and interleaved on one core in slices of 60 ms.

### The pages are small

A pointer chase over 256 cache lines took 1.2-2.5 ns per load when they were adjacent, and 3.2-5.8 ns with one line per 4 KiB
of a single huge page, on 7 of 8 machines. With 6,000 lines it took 5-9 against 16-41 ns. The hosts evidently back the guest with
small pages, so `MADV_HUGEPAGE` does not extend the TLB's reach. A prefetch that misses the TLB also stalls, so prefetches are now
issued in batches, whose page walks overlap. After a burst of 256 lines or more, about a tenth are lost.

### Each change

Full-size `relay-chain` for 60 or 120 virtual seconds.

| Change | Own gain |
| --- | --- |
| A channel's first message in the channel (channel-storage.md) | 13-15% |
| Waves (run-queue.md), timers in slots (task-deadlines.md), a calendar queue for packets, working sets in the slot, free lists per alignment, one draw per plain packet, a vector hash of trace blocks | 17-18% together |
| Of those, switched off singly: waves; flow prediction | 14%; 13-15% |
| Scans of only the new tasks, control bytes in working sets (hash-table-prefetch.md), a socket queue linked through its packets | 3-4% together |
| Prefetching a freed byte buffer, which the next allocation fills | 1-6% |
| Prefetching the allocator's next free block | 1% |
| Prefetching the next ticks' wheel chunks and packet list | 1-3% |
| Refreshing short-lived hash table entries (hash-table-prefetch.md) | 4% |
| Free order per instant (run-queue.md) | About 2% |
| Compiler settings (compiler-settings.md) | 5% |
| A profile-guided build, now the default on a farm (profile-guided-builds.md) | 6-14% |
| **All, against the default build of 6ae8ab3**, 20 pairs | **1.87x (1.62-2.00)** |

The trace hash first reduces a 4 KiB block to eight sums and eight NH hashes, as XXH3's own loop does, but with the widest vectors
of the machine: 39 instead of 96 instructions per delivery with AVX2. Any change of one word changes the result. Two blocks that
differ only by a swap within one lane collide with a probability of about 2^-32.

### Tried without gain

| Attempt | Change in time |
| --- | --- |
| Loads instead of prefetches for predicted tasks, so that none is lost | +1%; `nightly` +7% |
| Prefetching a predicted task's future at the start of the tick; only its first line | +3%; +2% |
| Prefetching a working set again just before the poll | 0% |
| Prefetching or refreshing each packet's host and socket | 0 to -2%, within noise |
| Only the 5 used lines of the relay's 15-line future, hard-coded to find the upper bound | -1% |
| Removing names and stale buffer pointers, about 40% of a working set | +1%; `sockets` +21 to +27% |
| Runs of new blocks for every size class; free lists of their own for futures | 0 to +1%; 0% |
| Delaying the release of a cold buffer until its prefetch has arrived | 0% |
| Prefetching what an aborted future points to: hard-coded; by scanning its words | -2.6%; -1%, not kept |
| Copying a cached `SocketAddr` on receive, to avoid a failed store forward | The readers went from 4.8% to 8.0% of the profile: the compiler made five misaligned copies |
| Full scans a third as often; scans of new tasks four times as often | +1%; 0% |
| Four of the small ideas together, one of which skips predictions for packet sizes that never wake a task | -1%, not kept |

The main wrong guess was that superfluous prefetches cost much. Three attempts to trim them gained at most 1%.

### The slowest machines

A campaign at 67520e7 had a mean of 41 s but a p99 of 62.9 s, from about ten persistently slow machines of 200. The fastest run took
16.5 s. On the slowest machine, loads of lines that had been prefetched were about 17% of the profile, so it was losing prefetches
that typical machines kept. Every earlier comparison had run on typical machines, and had therefore optimized the mean.

Change in time, by the machine's speed without the change:

| Attempt | 6 machines under 720 ns | 6 machines over 900 ns |
| --- | --- | --- |
| Prefetch the predicted working sets twice | -1 to +5% | -7 to +1% |
| **Prefetch one of them per arriving packet** | -5 to +1% | **-2 to -13%** |
| That, and prefetch each task again two polls ahead | +3 to +12% | -11 to +4% |

Loads instead of prefetches were 5-16% slower on slow machines too. Only the second row is kept.

### What stands in the way of the goals

A delivery now takes about 3,150 instructions, and touches 36 cache lines and 5 pages that a 256 KiB cache and a 1,024-entry TLB
do not hold (callgrind). With 50 busy sessions, which fit in L2, the farm machines took 330-560 ns per delivery, against 590-850 at
full size. A mean of 20 s needs 340 ns, so removing every miss would not reach it. The core is about 40% of the profile, and no
instruction of it has more than 2.5%.

On family 26, `nightly` became about 20-30% faster than at 6ae8ab3 and `media` 10-24%. The benchmark machine of
docs/performance.md has family 25, where their ratios to the baseline moved from 1.22x to 1.51x and from 1.82x to 1.74x, and that
of `sockets` fell from 1.62x to 1.31x. Family 25 loses more of a burst of prefetches, which is the likely cause; this pass was not
tuned or profiled there.

- **`nightly`.** The workload's own loads of its per-node state are 15% of the profile. A packet that reaches a server wakes no
  task, so nothing predicts its state.
- **`media`.** Sending is 28% of the profile, arrival 12%, the payload hash 8% and copying 6%. No instruction of the simulator has
  more than 2.7%. The fastest peer computes no hash.

quic-speed.md and tcp-speed.md cover the two workloads that are bound by other code.

## Fourth pass: the last percents of the p99

The p99 was 60.2 s at cba92a4. Of 80 new machines, the 13 slowest and 7 others were kept for comparisons. Figures are medians over
those 20, for 120 virtual seconds with profile-guided builds, interleaved in slices of 60 ms.

**Wrong guess: that some machines are persistently slow, in their own way.** Slowness moved between machines within minutes: one
took 1,129 and then 776 ns per delivery for the same whole run. The profile of six slow machines had the same shape as that of eight typical
ones. So the p99 falls only with the mean, and every gain below is about the same on the slowest quarter.

**A flaw in the method.** The process that starts second can pay more for its first use of each page, because the hypervisor has taken
free pages back. That showed a false regression of 12% on `timers` and 20% on `sockets`. Later rounds compared user time only; the
earlier ones, which include most rows below, may be off by about 1%.

| Change | Own gain |
| --- | --- |
| No branch in flow prediction and alarms. The source had none, but the compiler had made branches of an `Option` and of `if` | 1.5% |
| 20 fewer instructions per send: sizes without branches, and liveness read from the socket | 0% |
| A heap scan with a pointer mask per line, a bitmap of targets, and prefetches | 0%, although its share of the profile fell |
| A fixed number of prefetches per future, with no loop | 3%, in one noisy round |
| The same per working set | 0.3-1% |
| Prefetching the first block that an aborted future points to, which is recorded at the spawn | 1.6% |
| Free slots per spawn site, added a page at a time | 1% |
| Prefetching each packet's socket; no prefetch for a task that was just spawned | 1%; 1% |
| Similar tasks together (run-queue.md) | 2-4% |
| One borrow of the world between two polls | 1% |
| Prefetching large objects, for QUIC (quic-speed.md) | -1% |
| **All, for the whole run** | **6%; 8% on the slowest quarter** |

The gains overlap, so their sum is larger than the total. `nightly` gained 1.4%, and `media`, `video` and `idle` did not change.

`sockets` spent 20% of its time waiting for the state of a socket whose task a timer had woken. A handle holds an index, so no scan
finds that state. A pending receive now adds it to the working set if there are 1,024 sockets or more, and `sockets` takes 16% less.

### Tried without gain

| Attempt | Change in time |
| --- | --- |
| Sort a tick's packets into the order in which readers consume them, and prefetch one working set per receive | +4%; 0 to +2% on the two slowest |
| Also the payload then; also the future | +4%; +4% |
| Prefetch the next tick's headers during this one; also its flows and slots | +1%; +3% |
| `prefetcht1` everywhere | +7 to +84% |
| `prefetchw` everywhere; `prefetchnta` for futures and working sets | 0%; 0 to -1% |
| No refresh of hash tables; twice as often | +3 to +14%; 0% |
| Full scans twice as often | -0.4% |
| `-Ctarget-cpu=x86-64-v3`; `-x86-cmov-converter=false` | -0.3%; -0.2% |
| Runs of new blocks for all sizes up to 256 bytes; an aligned trace buffer and world | -0.3%; 0% |

The first row was expected to gain the most, because it spreads the prefetches perfectly. Its bookkeeping cost more than that saved.

The largest remaining cost that is not instructions is the application's retransmit table, at about 7%. After a fault the table is
large and sparse, so each insertion writes a cold line at an address that depends on SipHash, and the store queue fills behind it.
