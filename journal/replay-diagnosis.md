# Logging at replay, and locating a mismatch

## Log levels must not change the hash

A log argument such as `%format!(...)` allocates, which moves later addresses and reorders pointer-keyed maps.

| Option | Result |
| --- | --- |
| Evaluate every argument in every run | Not tried: campaigns would pay for `trace!`. |
| Use the side heap only inside the subscriber | Not tried: arguments are evaluated before the subscriber gets the event. |
| Select the side heap in `enabled`, and restore it in `event` | Chosen. A scenario with pointer-keyed maps has one hash at four levels, with 0 to 600 lines. |

An argument that creates a `HashMap` still advances std's hasher keys. Replay then repeats the run without logging. If
that matches, it bisects over the distinct statements in order of first use, of which there are far fewer than events.

## Both sides of a rare divergence

A bundle retains only the end of a long trace. Capturing every verification run would slow all seeds and still give one
side. Instead the worker repeats a divergent seed, capturing only the events between the two enclosing checkpoints.

The test's `rdrand` changes one datagram in 1 execution of 200, outside the retained events. Two campaigns of 5,000 seeds
with `--verify all` reported 56 and 41 seeds, against an expected 50, and all 97 bundles had both sides. The budget is
30 s, so a full-size run gets two repetitions, and a leak this rare is then located only between two checkpoints.

## Inputs and libraries are inside the executable

A separate archive would need its own digest in the ledger, the store, the worker's cache and every bundle. Declared
inputs expand to `include_bytes!` and `option_env!`, which cargo tracks, and shared libraries are appended to the file.
The build ID covers both. The cost is a rebuild when an input changes.

## What the independent checker found

The checker reads JSON traces of random UDP and TCP scenarios under all 16 fault kinds. Its seventh seed showed a TCP
segment delivered after the incarnation to which it was sent had died. A closed socket had no incarnation, so a reset that
it provoked was addressed to none. Such segments now belong to the host's live incarnation, and 40 seeds with 383,776
events pass.

Two of the ten deliberate defects were first wrong themselves. A false resume on a host that really was suspended gave
another violation, and a false drift rate went unreported; that defect is now a clock step added to a printed `Instant`.

## The hang timeout of a regenerated trace

Only `replay` searched for the CPU timeout that reproduces a record. `trace`, `explain`, `shrink` and `--trace full` used
5 s, although a campaign's second attempt accepts a poll of 30 s. Such a failure replayed, and its trace was a mismatch.

| Option | Result |
| --- | --- |
| Store the campaign's timeout in the bundle | Not tried: a slower machine or an emulator still exceeds it, and old bundles lack it |
| Retry, as `replay` does | Not tried: a trace has been written by then |
| Decide before the execution | Chosen. A record without a `hang` gets 1,280 s, the end of replay's search, at no cost. For a `hang`, the search runs first without output, which costs at least one more execution |

The timeout that the search found was halved only if it was below 5 s. A poll that reached `memory_limit` after about 5 s then matched
in the search, and `explain` exited with 3, in one of six tries. The half is now always tried, at the cost of one more execution, and kept
if it reproduces the record. The mismatch could not be reproduced again, so this cause is inferred.

Trials of `shrink` get at most 60 s, because another schedule can hang for real.
