# All timeouts had one cause, and one hang had several

**Found by** independent tests of campaigns and of the debugging commands.

**Symptom.** A known failure for a stalled viewer tolerated the timeouts of every client and test, with exit code 0. One seed of
one endless loop had 3 IDs in 12 campaigns, so `recheck`, `shrink` and `--causality` took it for other causes.

**Cause.** The ID covered the kind, the message and the location. A stall has a constant message and no location. The location
of a hang is the line at which the watchdog's signal arrived. A crash or an escape without a frame in the user's code has none.

**Fix.** The runner gives such a failure a `task_digest`, which replaces the location in the ID. It covers the test's name, and the
unfinished clients with the line of a blocked lock, or else the fingerprint of the running task's spawn.

**The first version failed** an independent test in four ways. It ignored the line of a blocked lock, so two deadlocks that had
different IDs got one. It hashed each `add_client` line, whose fingerprint changes when another test uses the name "client", so an
unfixed timeout became `resolved`; a client is now its name without digits and an ordinal. A hang without a task kept its random ID.
And an outcome from before the upgrade, which has no digest, differed from its second execution.

| Rejected, without building it | Reason |
| --- | --- |
| The first unfinished client as the location | A stalled publisher hides behind a stalled viewer of the same seed |
| Only the clients' lines | One helper often adds all clients of all tests |
| Client names in the message | The message is what connects a cause with its stored history |
| The spawn site as a hang's location | The sampled line is what the reader needs |

A stored cause has no digest, and continues as a cause of its kind and message. The further IDs of one hang are merged into
it, since they would otherwise become `resolved`. An older build lists no unfinished clients, so its stalls get no digest.

**The second version failed** in three more ways.

| Symptom | Fix | Rejected |
| --- | --- | --- |
| Hangs of different futures that one helper function spawned had one ID, so a known one tolerated the others | The digest also covers the outermost function of the user's code in the backtrace. Its v0 symbol has the generic arguments, so a generic wrapper differs too | The future's `type_name` is equal for sibling blocks, boxed futures and all handlers of one server. The common prefix of several samples depends on how the loop's time is distributed |
| A campaign that spanned the upgrade listed one stall twice, because the first waiting task stood in for an older build's clients | That fallback is deleted | Merging the groups in the report, which cannot know to which new cause a stored verdict belongs |
| A read error of the build gave a failure no fingerprint, and so another ID for good | The attempt fails and is repeated, as if its worker had died | |

A backtrace had only its innermost 64 frames, so that fix gave one hang in a deep recursion three IDs. That of a hang now also keeps
its outermost 192; with 64, an unoptimized build had only the simulator's (`hang_in_a_deep_recursion_has_one_cause`).

**Limits.** A cause is what the failure shows. Two reasons for one client's stall show the same client and no line, since a
suspended future has no stack. Two loops below one function of a task are one cause too: a sample of the stack cannot tell a loop's
frames from those that it calls. A loop inside a dependency that calls the user's code can have one ID per callback. A stall of two kinds
of client is another cause than a stall of either, so `shrink` keeps the faults of both.

An attempt to narrow the first two limits failed, and was undone. `timeouts_at_different_lines_of_one_client_have_different_causes` and
`hangs_in_different_callees_of_one_task_have_different_causes` are expected failures.

| Added to the digest | Result |
| --- | --- |
| For a hang, the second outermost function of the user's code | It separated two loops in two callees. But one loop that calls both got two IDs in ten seeds, by where the signal arrived |
| For a stall, the kinds of timer and socket that the client waits for | Two sleeps on different lines still had one ID |

Either also changes the ID of each such cause in a `--known-failures` file. No digest can be complete: two bugs of a server that each drop one reply give the client the same trace.

**Cost.** These IDs change once, so `--known-failures` files need the new ones. They also change when the test is renamed, and that of a hang when its function is renamed or moved,
or its block gets another ordinal.

**Upgrades.** An independent test of upgrades found that a campaign which spans one listed a hang as two causes, because the new runner gave the old
build's hangs a digest. Without a source table, as at eed4887, that digest never equalled a rebuilt test's either. No failure of an older build has a
digest now; that replaces the rule for its stalls. The same test found one `nondeterminism` both `ongoing` and `resolved` with a baseline of
eed4887, which has a group per message. Groups with equal keys are now merged (`mismatches_of_a_first_release_baseline_are_one_cause`).

**Tests.** `causes::stalls_of_other_clients_or_tests_have_other_causes`, `causes::cause_of_a_hang_is_its_task_and_not_the_interrupted_line`,
`causes::hangs_of_different_tasks_from_one_spawn_site_have_different_causes`, `hang_of_an_older_build_has_no_task_digest`,
`unreadable_build_gives_an_error_instead_of_another_cause` and `hang_continues_the_causes_that_an_earlier_release_stored_for_its_lines`.
