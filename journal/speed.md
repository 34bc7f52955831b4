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

## What stands in the way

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
