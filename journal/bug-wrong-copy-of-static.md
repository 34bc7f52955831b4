# A check read the wrong copy of a variable, and passed

Known from [the design of isolation](statics.md#reads-of-the-wrong-copy-reconsidered), and reproduced by the review of known bugs.

The budgets of this entry were later [removed](relocated-statics.md#detection-without-sampling), and [lazy statics](lazy-static-reads.md) got a rule.

## Symptom

"The error count is 0" passed in 8 of 8 seeds while a host counted errors, if it was read by:

- an invariant, from a dependency's static such as prometheus's registry, or from a thread-local;
- an invariant, after any invariant had once read the variable through `with_host`;
- a packet filter or a client, directly or through a reference in a struct or a channel.

Before statics were isolated, the client's assertion had failed as it should.

## Cause

Each has its own copy, which keeps the initial value. Every rule that names such a read also stops some correct program, and
had been rejected for that. But a `shared_static` with a one-line remedy is better than a silent pass.

## Fix

**Statics.** A page that a host has modified is closed at a switch to an invariant or a filter, so its use faults. The crates of
logging and of common caches are exempt by name. A client's use of a workspace static is recorded in the same way, and reported
when the client returns without having modified its copy.

Closing a page that hosts use all the time costs a fault and two `mprotect` calls. Doing that at each of the millions of switches
to a client, or after each `with_host` of a loop over 200 hosts, would multiply the time of a run. Those two cases have a budget:
16,384 closings, one more per 1,024 switches, and 64 for each client. A rarely used page is closed anyway.

**Thread-locals** cannot be protected one by one. A prototype repeated every check whose number is a power of two inside each host.
That fails a correct invariant with state, such as "a counter has grown since the last check", and gives it the host's clock and files.
Instead, the regular check runs once, with the modified thread-locals of one thread copied into the test's, and the threads take
turns. An invariant that does not use them notices nothing. If it modifies one, or fails only with them, the run is `shared_static`. Only the final check is repeated for all threads.

The first version copied pointers unchanged. An independent test showed that an invariant which overwrote an element of its own
thread-local `Vec` then changed the host's. Each word that can be a pointer now gets an offset that leads to unmapped memory, and the
fault is reported as `shared_static`. An integer that is mistaken for one is seen only by a wrong invariant.

The same test found further faults of the first version:

| Fault | Fix |
| --- | --- |
| An invariant that resets its count of stalls gave `Err`, `Ok`, `Err` by its state alone, and was `shared_static` | The result must follow the thread-locals over 16 repetitions in an irregular order, and the final ones follow all real checks |
| A client had modified one page of an array and read another | Its uses are compared by variable |
| An empty invariant made a run with `metrics` and `scc` 12 times slower | The budget covers all statics of dependencies. The run now takes 0.9 s with or without it |
| Those two crates needed `share_statics` | They are exempt, and `isolate_statics` exempts any other dependency |
| A log argument opened the page in a replay, and so hid the read after it | The end of the log statement closes it |

## Two regressions

An independent test of that fix found two kinds of correct program that it failed.

**A client that restored a static within one poll,** such as a gauge, counted as a reader, because copies were compared only at a
switch. A page that a client has read now stays read-only for it, at every switch, until its first write faults. Counting every write
would lose the usual mistake, which locks a `Mutex` to read it. The guard therefore takes the first word that a client writes in a
page for its lock, executes each store to it in the handler, and leaves the page protected. A word that hosts have left changed is data,
not a lock. Recognizing locks by `cmpxchg` failed, because the build lowers atomic operations to plain stores. So a restored field that
only clients use, in a static of which hosts change another, still looks like a lock. Single-stepping was rejected by analysis: debuggers intercept it. Each lock operation of a client that has
not yet written costs a fault and two `mprotect` calls. AArch64 has no such emulation, so there a lock counts as a write.

An independent test showed that one word is too few: a read under a tokio lock, which has two, or under two mutexes of one static, passed
again. A page can now have eight. The price is a `shared_static` for a gauge behind a lock that hosts have left unchanged so far
(`client_reads_under_a_mutex_of_tokio`, `client_reads_under_two_mutexes`).

**An invariant that read a constant thread-local `Vec`** followed a displaced pointer. The displacement was a heuristic too: it
changed a constant of 60e9 ns, or the pair `[1, 10]`. It is deleted. A variable with a destructor needs no substitution to show a
use, because its first use registers that destructor. Such a use is named if a host changes the variable after initializing it, which
also covers packet filters. Otherwise only the final checks get the hosts' values, including those of dead processes; nothing runs
after them, so they cannot harm a host. A violation that is only in memory behind an unchanged variable, and is gone at the end, is no longer named.
`invariant_overwrites_a_thread_local_buffer` now expects a pass with the host's buffer intact.

## Logging changed what the budget covered

Found by an independent test of restarts: `explain --log info` passed 4 of 4 long runs that had failed as `shared_static`. A log
argument's read lengthened the page's lease, which used up the budget sooner. A log statement now leaves every lease, page state and
count of switches as it found them, also if it calls `with_host`. The test replays `busy_client_reads_a_static_that_hosts_log` with logs.

## Repeated checks reached markers

Found by the same test. The calls that only compare an invariant's results also recorded its values and reached its markers, so a rate
had a false minimum of 0. They are now ignored, as are the values that a dead process's destructor records. The test is
`invariant_reports_repeated_checks`.

## Filters that read a `Cell`

A filter that asserted on a host's thread-local counter, or dropped packets by it, got the initial value and passed. A filter usually
has state, so its real calls can be neither repeated nor given other values. After a run has passed, each filter is called again
with its first packet, with and without the workspace's thread-locals of each thread. If its action or panic follows them through 64
calls in an irregular order, the run is `shared_static`. Calls that modify a variable are ignored, because a thread-local generator would
repeat one draw. That costs one stored packet per filter, and two calls per thread that has such a variable. A read that matters
only for a later packet, or only records the value, is still missed. `filter_asserts_on_a_thread_local` and
`filter_drops_packets_by_a_thread_local` passed before.

An independent test found that such a call filled a filter's bounded channel, which turned the pass into a `deadlock`. A call that blocks, aborts
or escapes is now abandoned, as a dead process's destructor is (`filter_sends_to_a_bounded_channel`).

## Rules that were built and failed

Each named the wrong check, and also failed a correct program.

| Wrong read | Prototype | Correct program that it failed |
| --- | --- | --- |
| A client reads a `LazyLock` that hosts modify | The fault handler marks the `Once` as having a waiter, so that its futex wake shows the end of the initialization. The clients' rule applies from there, if hosts change the static in a later poll | A client reads a `LazyLock<RwLock<Config>>` that hosts reload; or the port in a lazy struct in which hosts count requests |
| A client reads a thread-local | A client that has modified none gets a host's values | A client that uses the hosts' library counts its requests from a host's count |
| A host reads a reference into another's static | The clients' rule applies to hosts | A host polls a flag that only a draining host sets |

No other rule can separate these pairs. The wrong and the correct program execute the same loads and stores at the same addresses:
an `RwLock` with errors looks like one with a configuration, and a received reference equals the receiver's own. They differ only in which copy
the author meant. Lazy configuration and flags are common, so here the silent pass is the smaller harm. References alone could be
made exact, by loading the executable once per process at distinct addresses.

## What remains

- The three reads above, and a client's read of a dependency's static. Applying the
  clients' rule to dependencies was tried: a client's `prometheus::gather()` still passed, because it initializes a lazy static.
- A restored field that is taken for a lock, and a read under more than eight locks. An addition and a subtraction are the stores of both a
  gauge and a read lock, so each of the limits that were tried, of zero, one and eight words, failed one of the two.
- Reads beyond the budget. Without it, 800,000 polls of 20 clients and of 20 hosts with one counter took 5.7 and 7.7 s instead of 0.8 s,
  on a loaded machine. Any global counter would cost that, so the budget stays. Protection keys were not tried.

## Cost

A client that rightly reads a flag which only servers set needs `isolate_statics`. An invariant that uses a lazy constant of a
dependency outside the list needs it too.

## Tests

`sources/statics/checks.rs` has ten wrong checks, all of which passed before, and correct ones that must still pass. `statics.rs` has an
expected failure for each read of a `LazyLock`, thread-local, reference or lock that remains.
