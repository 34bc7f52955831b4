# Checks across shards, and the end of a run

## Problem

A test that checks several hosts, such as "one leader per term", shared an `Rc` with them, and so needed one shard. Both relay systems
did. Shards also ran past the last client's return, and each check at the end of a run needed a log by tick to undo that. Three had none:
a host's write of a static up to 15 ms after the end was a usage error, and coverage and missing files included later work.

## Monitors

Only the last option was built.

| Option | Drawback |
| --- | --- |
| A host with a fault-free channel | It gets an address and matches `*`, so adding a check changes the faults. The values of the last lookahead stay unread, and a bad one passes |
| A function in the supervisor, which fails the run at the value's tick | The supervisor is up to 512 rounds behind. By then the shards have overwritten the last events and the fault totals of that tick |
| A function in every shard, like the fault generator | Every shard pays for it |
| A function in shard 0, called a fixed 20 ms after each value, and for all remaining values at a pass | A failure is up to 20 ms later than its value, so a note names the sender and the time |

The delay is the longest lookahead, so it does not depend on the shard count. Values are serialized with postcard for every count: `Copy` would
admit a reference into one shard's heap. Each value is two events, and its hash is in the sender's chain. The queue is on the run's heap, because
an address of the side heap must not reach the run's stack.

A monitor has no timer. A timer of the test would either hide every deadlock or need a tick that all shards know to be reached. The relay systems let
their client send a value each second instead. Their hosts report progress at most every 250 ms.

An invariant of one host is due when that host's hash chain has changed, which needs no hook in the executor. A filter runs in its sender's shard. Its
closure is a block of the set-up function, so the detector of shared state finds one that counts the packets of two shards.

## One end for a pass

| Option | Drawback |
| --- | --- |
| A log by tick for each check | Three were missing, and coverage counters cannot be logged. The monitors' last values could not be checked, because no shard knew the end |
| End every run one lookahead after the last client | A server that fails when its client leaves would fail tests that pass today |
| A shard without a running client runs a tick only once a shard with one has reached it | Chosen. It costs slack between those two shards, and nothing where each shard has a client |

A leader publishes one word per round. What a follower reads from it is the lesser of its epoch's last tick and the end, which does not depend on timing.
All shards then run the same final code as one shard does. That removed the saved summary of each shard's last client, and the client counts in the headers.

A failure still cuts the shards that have run ahead, so the coverage of a failing seed includes up to one lookahead more. Preventing that would need a barrier per tick.

## Ties

Failures of one tick were ordered by the position of their turn, which restarted whenever the run queue was empty. An instant is a nest of loops: turns, idle
waiters, CPU waiters, filters, deferred updates, overflow. Each serves all hosts at once when the inner ones have no work. Other hosts can add iterations, but cannot
move a host's work to another one, so the vector of iteration counts orders failures as one shard would. Filters saw packets in the order of sending, which a shard
cannot report, so they now see them by a seeded rank of the sender.

One shard noticed a modified static of the test at its next switch, which could be seconds later, and a shard noticed it at the end of the instant. Both now check at
the end of each instant. A switch notices it after the next host's poll event, so the hash of a `shared_static` omits its last instant.

## Triggers on one host

Every shard applies every fault, because senders read the destination's network faults. A fault that changes only one process needs no other shard, so the shard of
that host now counts the trigger and applies it alone. Three things had to follow:

- A triggered fault flushed the deferred acknowledgments and the filter queue of all hosts. Such a confined fault no longer does, for any shard count.
- A fault is local only if its delay is below the lookahead. The generator's never is, so its saved schedule gives each shard the same work, and the same addresses.
- The supervisor recounts the fault statistics from the shards' logs of transitions.

## The replay of a finite hang

A replay ends after the recorded poll, which it finds by its event count. A shard knows only its own count, so a sharded summary now records that count and the shard.

## Open work

- A filter or a monitor that reads its own copy of a static is not named if only other shards have modified it. The comparison with one shard reports it.
- A modified static of the test and another failure in the same tick can be reported in either order.
- A trigger's expectation that counts several hosts misses the events of the last lookahead.
- A short trigger for `isolate`, `loss`, `power_loss` or `suspend` needs those faults to be decided at the arrival of a packet, and not also at its sending.
- Multicast and `preserve_ports` need one shard, because a sender reads memberships and bound ports. Announcing those with a delay would change one-shard runs.
- A sharded run has no snapshots. All shards would pause at one tick, and each fork would need its own copy of the arenas and of the table of accesses.
