# `--causality` named a window without the cause (open in part)

**Found by** the measurements in [branches](branches.md): for five failed lookups that end a session, 4 of 10 windows held the fifth.

**Cause.** The window is the interval of the largest rise. If a failure needs several events, that can be any of them.

**No single window is right.** Choosing the last rise instead names the end of the run for a cause at 2 s that makes a failure 90% likely,
and the curve does not tell those two cases apart. This is an argument; the alternative was not built.

**Fix of the output.** If a branch from after the window passes, a later event is necessary, and the line of the window now says so, with
the latest such time. It costs no branch.

**Tests.** `window_is_not_presented_as_the_whole_cause_if_later_branches_pass`. `window_contains_the_last_of_several_necessary_events` is
expected to fail.
