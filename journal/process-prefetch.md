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

## The records of woken hosts

A later profile had two more kinds of misses. Only the first line of each hot thread-local was prefetched, and the generator of `select!` is in the second line of tokio's context: 4.7% of the samples. The
simulator's own records of a host missed one after another: its hash chain, its interface, its run queue and its incarnation, 9% in all. With many hosts, each is now prefetched for all timers, packets or wakes of an instant.

| ns per delivery, thin LTO, in alternating slices on a busy machine | Case | Before, after |
| --- | --- | --- |
| All lines of a small thread-local | 12,000 viewers with logs, spans and metrics | 1,813, 1,786 |
| The records | The same | 1,631, 1,550; 1,315, 1,235 |
| | Without those | 664, 607; 611, 537 |
| | With gateways and access links | 839, 773; 923, 851 |

Two further changes are in 38e77159, and were reverted. Loading the TLB with the pages of all woken processes together reduced this prefetch from 7% of the profile to 5%, but that of the tasks rose from 3.6%
to 6%: the two stalls had overlapped. Skipping the lines of a large object that are zero in every sample gave 0.99 to 1.03x.

## Wrong guesses

- A prefetch was expected to be free. One that misses the TLB retires only after the walk of the page table, which is slow under nested paging. Two thirds of the new prefetch's time is one such instruction.
- Announcing the third next host in `with_host` gained nothing for an invariant over 2,040 hosts (6,420 and 6,480 ns per delivery). Its misses are the host's name and the table of the inspection.
- A hash table instead of the B-tree of log call sites gained nothing with 64 disabled statements per packet (2,280 and 2,180 ns). A fifth of that case is the jumps to the stubs.

## Open work

- The relay's own hash tables are 18% of the case, and the receiver's address and interface 3%.
- The thread-locals and statics of a process could share a page, which would save two of its misses of the TLB.
