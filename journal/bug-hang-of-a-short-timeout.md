# A command resumed the `hang` of a shorter `--hang-timeout`

An independent test of the farm's promises found it, locally too. A command was interrupted. One of its seeds then hung with `--hang-timeout 20ms`, and
passed with the default, in a new campaign. Repeating the first command reported the `hang`, and exited with 1.

**Cause.** The third command had superseded the first campaign. Only an equal request resumes such a campaign, and that path did not look for these verdicts.

**Fix.** Both paths now do, in the requested seeds only. A `hang` outside them no longer makes a command run all of its seeds again.

An independent test found a regression: a repeated command did not attach to its active campaign, if that had a `hang` of its own in the range of a cancelled
command with a shorter timeout. An active submission is now exempt (`repeated_command_attaches_to_its_active_submission_after_a_hang`).

**Test.** `hang_under_a_shorter_timeout_is_not_resumed_and_discards_no_other_range`.

An independent test of that fix found the reverse. A stopped command with a short timeout rejoined its superseded campaign while one with the default was
active there, which then reported its `hang`. A stopped submission now resumes only if the active ones of its campaign are compatible
(`stopped_submission_does_not_rejoin_an_active_one_with_another_hang_timeout`). Otherwise it runs its seeds again.
