# Prefetching the statics and thread-locals of the next processes

## Problem

12,000 viewers that each install a subscriber of tracing took over twice as long per delivery as the same viewers without one. A process runs one poll every few
thousand polls, so all its lines are cold. The [task prefetcher](working-set-prefetch.md) starts from the future, and finds neither the thread-locals nor the statics.
Samples by instruction, in the steady state:

| Cache miss | Share |
| --- | --- |
| Thread-locals: the thread's ID in `thread_local`, rand's generator, the generator of `select!` | 7% |
| The guard's records of the thread and the process, in the switch | 5% |
| The table and the values of the statics, in the stubs | 5% |
| The subscriber, in the object prefetcher | 10% |

## Options

| Option | Verdict |
| --- | --- |
| Prefetch the whole block | 13 lines of thread-locals, and about 140 of statics |
| Prefetch the statics that a process has modified | Not built. It includes everything that initialization has used, and misses a flag that is only read |
| One table for all processes, with offsets from a base | Not built. It removes the miss of the table, but clients and large statics need absolute entries |
| **Sample a poll with an empty table, so that each static's first use traps** | Chosen. It is exact, and the trap exists already |

All processes have one layout, so the offsets that 4 of the latest 16 samples have used serve every process. No access to a thread-local can trap, so one counts if it differs from its
initial value. Samples become rarer as the run goes on: about 700 in the first million prefetches.

The addresses are a chain of three loads: the incarnation, the guard's record of its idle thread, and the two blocks. The run queue announces each turn three turns early, and each
announcement advances all three stages. Runs with under 512 hosts, and processes that have just run, skip it.

The object prefetcher looked ahead only within the current process. With one task per process it therefore did its three stages at once. It now looks across turns.

## Results

Shares of the profile before and after:

| Part | Before | After |
| --- | --- | --- |
| The switch | 6.0% | 2.7% |
| The stubs | 4.6% | 1.3% |
| The new prefetch | | 5.9% |
| The object prefetcher | 10.5% | 5.9% |

By itself, in one executable with and without a `ret` at the start of `prefetch_idle_worker`. The median (range) of five alternating rounds of 60 virtual seconds on a busy machine, in ns per delivery:

| 12,000 viewers | Without | With | Gain |
| --- | --- | --- | --- |
| With logs, spans and metrics | 2,763 (2,613-3,179) | 2,162 (2,078-2,366) | 1.28x |
| Without them | 1,222 (1,048-1,384) | 1,134 (1,043-1,561) | Within the noise |

The change of the object prefetcher was within the noise. [production-cliffs.md](production-cliffs.md) has the final figures.

## Wrong guesses

- A prefetch was expected to be free. One that misses the TLB retires only after the walk of the page table, which is slow under nested paging. Two thirds of the new prefetch's time is one such instruction.
- Announcing the third next host in `with_host` gained nothing for an invariant over 2,040 hosts (6,420 and 6,480 ns per delivery). Its misses are the host's name and the table of the inspection.
- A hash table instead of the B-tree of log call sites gained nothing with 64 disabled statements per packet (2,280 and 2,180 ns). A fifth of that case is the jumps to the stubs.

## Open work

- The relay's own hash tables are 14% of the case, and the sender's interface and route 4%.
- The thread-locals and statics of a process could share a page, which would save two of its misses of the TLB.
