# The site of a stall, a hang or a leak

## Problem

All timeouts of one client had one cause ID, and so had all hangs below one function: a known failure tolerated every new bug of that
kind. [An earlier attempt](bug-causes-without-a-line.md) had failed, because "a suspended future has no stack" and one sample cannot tell a loop from
its callees. One leak had three IDs (109, 2 and 1 seeds), by the allocation that crossed the limit.

## Stalls

| Option | Result |
| --- | --- |
| Spawn sites and kinds of waits | Tried before: two sleeps, or two requests on one socket, stay equal |
| `#[track_caller]` on each leaf future | Not built. It costs every poll a store, and tokio's channels are not ours |
| The discriminants of the future's state machine | Not built. It needs full debug information |
| **One more poll, with a waker whose `clone` takes a backtrace** | Every pending leaf clones a new waker, tokio's channels too. A passing run pays nothing |

The summary is complete before that poll, and the trace's observers are off. So a task that continues, as after a lost wake, and then
panics or hangs still gives the timeout. `select!` clones the waker once per branch in random order, so only the common frames count.

A retry loop is at any of its lines when time ends. Its line must not count, or one bug gets an ID per `.await`. The time of a task's last poll would
decide that exactly, but costs a store per poll. Two free signs replace it: a poll among the retained final events, which finds the short
phases of a loop, and a timer that is due soon, which finds the long ones.

`session_bugs` plants 8 stalls in 1 to 3 viewers with random start times and latencies: two calls of one request function, a channel, a `select!`, a retry
loop, two lines of a task in a `JoinSet`, and a lost wake. Over 800 seeds of an optimized build:

| | IDs | Bugs with more than one ID |
| --- | --- | --- |
| Before | 1 | 0 |
| After | 8 | 0 |

The first version gave the lost wake the ID of the retry loop, since neither has a frame. A stalled task now counts even without one.

## Hangs

The first design sampled the stack 32 to 1,024 times after the timeout, and took the innermost function of all samples. It passed every test,
and failed a measurement: a loop that calls one function with N iterations, 12 seeds, a timeout of 200 ms.

| N | 10 | 1,000 | 10,000 | 100,000 | 10,000,000 |
| --- | --- | --- | --- | --- | --- |
| Seeds per ID | 12 | 10 and 2 | 2 and 10 | 12 | 1 and 11 |

More samples only move that range, and so would single-stepping. A random ID also breaks `shrink` and `recheck`.

The watchdog now replaces every return address on the stack with a stub that counts the return, and lets the run continue for an eighth of the
timeout, at least 50 ms. The innermost frame that has not returned contains the loop. That is exact unless one iteration takes about that long.
It sees only physical frames, so two loops that the optimizer inlines into one function keep one ID; inlined calls would be random again.
A panic cannot unwind through a stub, so any failure meanwhile is reported as the hang. If the poll ends, the addresses are restored and the run goes on.

## Leaks

The guard names the owner of the most memory, and the ID covers only that and the test. The queue that had three IDs now has one, in 114 of 200 seeds.
Two leaks of one host have one ID.

## The planted bugs of the relay systems

Each of the 20 bugs ran at the small size, for 600 seeds or about 40 failures. All end as a panic of a checker or as an error of the monitor, so none has a site,
and their IDs are the same as before.

| | `udp-system` | `tcp-system` |
| --- | --- | --- |
| IDs for 10 bugs | 7 | 5 |
| Bugs with one ID | 7 | 8 |
| The most IDs of one bug | 4 | 2 |
| Bugs that share an ID with another | 10 | 9 |

So an ID is a symptom. Three bugs make a viewer receive the wrong picture, and the failure shows nothing else. Two bugs have three IDs because the message names the
tier that stalled. Masking host names would merge those, but also different bugs of different tiers, and was not done. Only the faults that a failure needs,
which shrinking finds, can tell such bugs apart.

With [monitors](monitors.md), each check has its own site, the picture and the record have a message per kind of difference, and a stalled server's tier is no longer in
the first line. Over about 12 failures per bug, `reused_channel`, `overwritten_cache_slot`, `stale_cache_epoch` and `negative_latency` then each had an ID of their own.
The other 16 still share one: ten stall an activity, and six break the same rule as another.

A repetition on 680f3379, with about 8 failures per bug and 2 of `stale_drain`, gave 13 IDs, and 14 bugs that share one. That is no defect of the ID. Ten end in the `Err` of one of four monitors that only count
progress. The other four end in the same check of the log as another bug, on values that differ only in their digits. What else the simulator knows of such a run does not identify the bug:

| Candidate | Why not |
| --- | --- |
| The `.await` of the stalled session | Each session retries forever, so its line is a matter of chance. The monitor does not say which task it means |
| The host that sent the value, or its tier | One bug stalls several tiers. That was the source of the three IDs above |
| The types of the faults | A seed has many. Only shrinking finds the necessary ones, and one bug can have several such sets |

## Expired timeouts

Reading the key for what it omits found one case that the simulator can separate. An `error` has the location of `add_client`, and `timeout(..).await?` always has the same message. So a client
that bounds its waits, as careful tests do, had one ID for all of them, and its failure showed no line. `timeout_bugs` has four such calls and one other error, in 30 seeds: 2 IDs before, and 5 now.

| Option | Result |
| --- | --- |
| A location inside `Elapsed` | Rejected by analysis. It is lost in the conversion to `io::Error`, unless that gets a payload, which the program can see |
| The process's latest expiry of that instant | Rejected by analysis. Another session's timeout can expire in the same tick. The test has one |
| A backtrace at each expiry, which would also separate the callers of one helper | Rejected by analysis. Timeouts expire all the time in passing runs |
| **The latest expiry of the poll that returns the error, which a join passes on** | A store per expiry, and 8 bytes per `Timeout` and per unclaimed output |

The message must also be that of a timeout. Otherwise a check that fails after either an expiry or a reply would get two IDs. An error that crosses a channel or a later `.await` keeps its old ID.

## Old IDs

The old digests are still computed, so each failure knows the ID that it would have had. That gives the error for `--known-failures` without any
history. All successors of a cause continue its history, because nothing says which of them it had been. Archived builds report no samples, and keep their IDs.

## Open work

- Two bugs that leave a client running, such as in a retry loop or a `select!` with a heartbeat, have one ID. The frames that all polls of
  the last tenth of the run share would separate most of them, at the price of a second execution.
- Two `?` of one client that return the same error of a socket have one ID, and so do two callers of a helper with one `timeout`.
- A client that is blocked in `block_on` has no future to poll, and no site.
