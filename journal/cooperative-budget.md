# The cooperative budget

## Problem

tokio makes a task yield after 128 ready operations. The budget is a private thread-local that only tokio's schedulers
refill, and it is unlimited outside them. We reuse tokio's channels under our own executor, so
`while receiver.recv().await.is_none() {}` on a closed channel would never return from one poll. That would be a `hang`,
found by a CPU watchdog, where it should be a `livelock` at the same event on every machine.

## Options

1. **No budget for channels.** Only the core's sockets and timers have one.
2. **Run the executor inside a real runtime's `block_on`**, and return `Pending` after each poll. Prototype result:
   21-22 ns per poll, or 87-101 ns with one `block_on` per poll. Not built again here.
3. **Two budgets** (commit e889f4f). An overlay file exposes tokio's private refill, and the executor calls it through a
   hook before each poll. Sockets and timers use the core's budget.
4. **One budget** (chosen). The overlay replaces tokio's `coop` module with one that charges the core's budget.

Measured in process with tokio 1.55.1, fat LTO, 5,000,000 polls, hashing on. Times are nanoseconds per poll, as the
median (range) of 9 alternating runs on a shared AMD EPYC VM with 32 cores and a load average of 48.

| Option | `yield_now` loop | Two tasks exchanging over `mpsc` | False timeouts in 10,000 | Priority inversions in 10,000 |
| --- | --- | --- | --- | --- |
| 1. None | 28.6 (21.8-36.2) | 121.5 (114.1-145.9) | 0 | 9,872 |
| 3. Two | 36.0 (21.3-39.9) | 135.9 (115.7-151.8) | 4,992 | 4,976 |
| 4. One | 31.7 (22.6-39.4) | 120.0 (111.4-135.5) | 0 | 0 |

A false timeout is `timeout_at(past, receiver.recv())` returning `Elapsed` although a message is queued. A priority
inversion is `select! { biased; sleep_until(past), receiver.recv() }` taking the second branch. Real tokio does neither;
the test `channels_and_timers_share_one_budget` checks that on both.

## Decision

The time ranges overlap, so speed does not separate the options. Correctness does.

The wrong guess was that a budget only bounds loops, so two independent ones would do. An exhausted budget makes a ready
future return `Pending`. That is invisible only if every other future of the task returns `Pending` too. With two budgets,
the other kind of future wins a race that it cannot win in production, which is a phantom bug. Option 2 would have the
same fault, because it also leaves sockets and timers on a separate budget.

Option 4 also removed the executor's hook, and the need to force `rt-multi-thread` on (tokio's setter exists only with
it). It charges an operation when it makes progress, so a pending one costs a read and no write.

Its cost is a wider dependency on private names: ten instead of three. A mismatch is a compile error, never a wrong
run. The first version had one: `cooperative` became public in 1.47, but 1.43 already uses it privately, at the old
module path. The oldest and the newest version both compiled, so a check of only those misses it. The fix then broke
1.38, whose own `ready!` macro conflicts with an import of std's. Versions compiled: 1.38.2, 1.40.0, 1.41.1, 1.43.1,
1.44.2, 1.47.1, 1.51.0 and 1.55.1.

## Related faults

- A future that exhausts the budget in every poll hid the deadline of the enclosing `timeout`, and the run ended as
  `livelock`. A conformance test found it. `Timeout` now reads the timer without the budget in that case.
- `JoinSet::try_join_next`, `block_on` and `spawn_blocking` cannot yield, so they are exempt from the budget.
