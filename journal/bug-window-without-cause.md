# `--causality` named a window without the cause

**Found by** the measurements in [branches](branches.md): for five failed lookups that end a session, 4 of 10 windows held the fifth.

**Cause.** The window is the interval of the largest rise. If a failure needs several events, that can be any of them.

**No single window is right.** Choosing the last rise instead names the end of the run for a cause at 2 s that makes a failure 90% likely,
and the curve does not tell those two cases apart. A first change therefore only said that a later event is necessary, with the time of the
latest branch that passed. That time could be minutes before the event, because the search did not divide those intervals.

**Fix.** If a branch from after the window passes, a second search divides the last interval that starts with a passing branch, and the output
shows that window and its entries too. This search uses the full `--branches` at each time: at a probability of 85%, four branches all fail in
half of the cases. Its start is certain, because a branch from there passed; its end is a sample.

**Cost.** Nothing for a failure with one cause. Otherwise two times for each factor of three between the interval and the window, and one more
replay for the entries.

**Tests.** `last_rise_contains_the_last_of_several_necessary_events`, which was the expected failure, and `check_last_window` in
`end_to_end/diagnosis.rs`.
