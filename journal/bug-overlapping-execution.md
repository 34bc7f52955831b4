# A campaign exited with 0 while an overlapping one ran its seed

An independent test of the farm's promises found it. Two campaigns of one spec ran a seed. The first execution passed, and its campaign
finished. The second failed 3 s later, so only the other client reported the `MISMATCH`.

**Cause.** A submission waited only for its own leases.

**Fix.** It also waits for the jobs and revoked leases of the campaign's other active submissions, if their seed is in its range and has a verdict without a conflict.
A seed without a verdict causes no wait, because the other submission's run timeout can be longer.

An independent test of that fix repeated the first command during the wait, which finished its campaign at once, as all seeds had a verdict. That path
now has the same condition (`repeated_command_also_waits_for_an_execution_in_an_overlapping_submission`).

**Cost.** A campaign can end later, by the rest of that execution.

**Test.** `submission_waits_for_an_execution_of_its_seed_in_an_overlapping_one`.
