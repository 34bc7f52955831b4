# The cost of `with_host` in an invariant

## Problem

An invariant that reads a counter of 2,040 hosts at each instant makes 21 calls of `with_host` per delivery. A call took 145 ns, and the run 4.3 times as long as its baseline beyond the
invariant's own work. Profiles of the same invariant in other forms then showed larger costs, which no case had measured.

## The thread pointer

A call wrote the thread pointer twice. The two instructions take 22 to 29 ns, and each drains the pipeline, so the cache misses around them could not overlap.

| Option | Verdict |
| --- | --- |
| Prove in the build that the closure reaches no thread-local | Not built. Each bounds check and each lock reaches the panic count, so few real closures would pass |
| A call for many hosts, which saves the switches back | Not built. It helps only tests that are rewritten |
| **Point the register at unmapped memory, and write it when a use of a thread-local faults** | Chosen. It is exact for any closure, and for the invariant's code between the calls |

The first call of a check makes the register invalid, and the end of the check restores it. So a check with one call costs as much as before. After a fault, the next 8,192 writes are immediate,
which bounds the cost for an invariant that does use a thread-local. Only the register is deferred: the guard and the executor still switch at once, so no other code has a second state.
A log statement can cause the fault in a replay alone, so the decisions are in one block of assembly that leaves no trace on the stack. A machine without `wrfsbase` never defers.

## Each step

ns per delivery over 5 virtual seconds, with thin LTO on a busy machine. The two figures of a cell alternated in slices of 100 ms on one core, so compare only those.

| Step | Hosts | Before, after |
| --- | --- | --- |
| 1. The deferred pointer. One record of 32 bytes predicts the name and the incarnation. No generic code, which the build had instrumented as the test's | Clients | 3,127, 2,149 |
| 2. The guard links each inspection to a later one, and prefetches its records. Hosts are sampled for the statics that the closure uses. With step 1 | Clients | 2,882, 1,876 |
| 3. Sixteen inspections are prefetched together | Clients | 2,165, 2,125 |
| 4. A process remembers which of its threads an inspection selects, until one of them runs | With `Runtime::new` | 5,341, 3,046 |
| | With a thread per session | 13,211, 5,398 |
| 5. `HostState::read_value` uses the prediction of the name | Clients | 2,402, 1,970 |

Without any prefetch, the run after step 4 takes 1.17 to 1.35 times as long. Batches of 1 to 16, distances of 8 to 32, and `prefetchw` instead of `prefetcht1` were all within the noise.

**Wrong guesses.** The guard's tables are dense, so their misses were left to the hardware prefetcher in step 1. But a process gets its slot at its first poll, in random order, and those loads were then 20% of the run.
The stall of the prefetches was blamed on the TLB. A C loop over 4,000 pages of the same heap took only 2.6 ns per prefetch, and step 3 gained accordingly little.

## Invariants of one host

After each instant, the simulator compared the hash chain of every host that has such an invariant, in a B-tree. It now reads the hosts of the new events from the trace's ring. It compares all
only after more than 1,024 events, which then pay for that. A mark per event would have slowed every run. With 12,000 hosts, a run with such an invariant on each takes 1.8 times as long as one without.
The old code was not timed.

[production-cliffs.md](production-cliffs.md) has the final figures.

## Open work

- A call is still about 250 instructions, with four indirect calls and five dependent loads from the L2 cache. One record per host, shared by the executor and the guard, would halve both.
- A client's `with_host` never defers the write, because nothing marks the end of its calls.
- With thousands of separate periodic invariants, each instant visits all of them: 16% of a run with 12,000.
