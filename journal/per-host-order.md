# Task order that no other host affects

## Problem

A run on several cores divides its hosts among executors, and must give each host the same events for any division. Each process
already had its own random stream, but the executor still coupled hosts:

| Coupling | Change |
| --- | --- |
| A `TaskId` was a slot index and a generation, and all hosts share the slots. Events and tokio's `Id` showed it | It is the host's index and the number of the host's earlier tasks. The slot's handle is an internal `TaskKey`, which has no `Ord` |
| A slot keeps its deadline check for its next task, so the order of a tick's timers depended on the slot's earlier owner | The due timers are sorted by task number |
| A kill, a resume and a change of the clock's rate visited tasks and timers by index | By task number, or sequence number |
| A `Timer` event had no host, and a site's index depends on which host spawns first | It has one, and a `Spawn` has the site's line |
| A wake after the last turn went into that turn's buffer, if it was for the same process | The last turn ends when the queue is empty |
| One list held the tasks that wait for a preempted poll. Any process's release requeued all, and a fault deferred all | A list per process. A poll that must finish before a fault bypasses the queue |
| One livelock count, with an allowance per slot | A count per process, with an allowance per task that it has had at one time |
| The order of turns came from one stream | Each process draws a rank, and a batch of turns is sorted |
| Found later, by an independent test: the identifiers of runtimes and the descriptors of files came from run-wide counters | A counter per process, and interleaved numbers per host |

## Options for the slots

| Option | Verdict |
| --- | --- |
| Slots and free lists per host, as in the prototype of shards | Not built. It needs no sort and no second identifier, but a short-lived task would get a slot that its host last used ticks ago instead of the one just freed. That prototype took 1.14 times as long on `relay-chain` with one shard, for all its changes together |
| **Shared slots, and nothing observable depends on them** | Chosen. A handle grows from 8 to 16 bytes, because `id()` works after the task's end |

## Traps

- With a count per process, 12,000 hosts in a livelock would need 12,000 times as many polls before one reaches the limit, because turns rotate. The
  first remedy made the first turn of a late batch as long as all others together. An independent test found that the reported host then depends on the shards. Now, after 256
  batches, each process multiplies its turns by a weight that it draws: at least `n` with probability `1 / n`. Without a bound, a process that spins until another sets a shared flag
  could reach the limit first, so the weight is at most a quarter of the number of hosts. The ends of turns had to be unobservable: a rank does not advance the stream.
- A process that another wakes through shared state now runs after the rest of the batch. Before, it could run at any position.
- `relaysim tasks` kept the last poll of each task in a table by slot, which bounded its memory. Events no longer name the slot, so the executor publishes it in a static.

## Cost by itself

Full-size `relay-chain` for 40 virtual seconds, `--release`, against 7153d485. Instructions are cachegrind's, with 2,500 sessions. Times are user time per delivery of
variants that alternate on one core in slices of 50 ms, on a busy machine, as the median (range) of 4 rounds.

| | Instructions per delivery | Speed |
| --- | --- | --- |
| Before | 5,693 | 1 |
| After | 5,817 | 0.969 (0.950-0.978) |

The poll loop has 69 of the 124 instructions, the two sorts about 40, and the spawn 9.

## Tests

`host_independence_tests.rs` runs random spawns, timers, aborts, preemptions and blocking calls under pauses, drift and restarts. It compares each host's events
with those of a run in which the other hosts are idle, and with those of a run whose turns are reversed. Both tests fail without the sort of the timers, the sort of
a process's tasks, the end of the last turn, or the separate lists. They do not notice a missing sort of the timers with foreign wakers.

## Winning the cost back

| Change | Instructions per delivery |
| --- | --- |
| tokio's `AtomicWaker` calls `catch_unwind` at each registration, and the facade of std counted that twice. It now calls the real one | -46 |
| The poll loop is inlined once instead of twice, reads its slot once, and has its rare cases out of line | About -15, after subtracting the hash chain that was added meanwhile |
| A separate leaf function for a timer that is elapsed or already registered | +14, so it was removed. Most polls of a timer arm it, and those paid for both functions |
| A list of each process's tasks, instead of a scan between its lowest and highest slot | About equal here. With 12,000 clients the scans were quadratic, and a quarter of a run of 6 s |

A clock fault on any host also made every host's timers divide 128-bit numbers. A clock without drift no longer does.

With these, and with the hash chains, the shards and the other changes of that time, `relay-chain` has 5,824 instructions per delivery, and its speed against 7153d485 is
1.007 (0.941-1.094) over 6 rounds on a busy machine. An earlier build measured 0.946: a third of its poll loop's samples were one 16-byte load of the hash chain, just after two 8-byte stores.

What remains of the loop is about 150 instructions per poll, half of them the event and its hash. Checks per turn instead of per poll would save about 35 per delivery (an estimate).
