# All timeouts had one cause, and one hang had several

**Found by** independent tests of campaigns and of the debugging commands.

**Symptom.** A known failure for a stalled viewer tolerated the timeouts of every client and test, with exit code 0. One seed of
one endless loop had 3 IDs in 12 campaigns, so `recheck`, `shrink` and `--causality` took it for other causes.

**Cause.** The ID covered the kind, the message and the location. A stall has a constant message and no location. The location
of a hang is the line at which the watchdog's signal arrived. A crash or an escape without a frame in the user's code has none.

**Fix.** The runner gives such a failure a `task_digest`, which replaces the location in the ID. It covers the test's name, and the
fingerprint of each unfinished client's `add_client` with its name without digits, or else that of the running task's spawn.

| Rejected, without building it | Reason |
| --- | --- |
| The first unfinished client as the location | A stalled publisher hides behind a stalled viewer of the same seed |
| Only the clients' lines | One helper often adds all clients of all tests |
| Client names in the message | The message is what connects a cause with its stored history |
| The spawn site as a hang's location | The sampled line is what the reader needs |

A stored cause has no digest, and continues as a cause of its kind and message. The further IDs of one hang are merged into
it, since they would otherwise become `resolved`. An older build lists no unfinished clients, so its first waiting task is used.

**Limits.** Two reasons for one client's stall are one cause, and so are two loops in one task. A stall of two kinds of client is
another cause than a stall of either, so `shrink` keeps the faults of both.

**Cost.** These IDs change once, so `--known-failures` files need the new ones. They also change when the test is renamed.

**Tests.** `causes::stalls_of_other_clients_or_tests_have_other_causes`, `causes::cause_of_a_hang_is_its_task_and_not_the_interrupted_line`,
and `hang_continues_the_causes_that_an_earlier_release_stored_for_its_lines`.
