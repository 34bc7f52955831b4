# A faulty worker's passes stood after its quarantine

The farm's own fault check had shown it: a worker that wrongly passes seeds is found through the `--verify` sample, but its other verdicts remained.

## Fix

A quarantine for mismatches now creates an [audit](bug-discarded-executions.md) for each seed of the submission that only this worker passed.
Each difference is a `MISMATCH` with its bundle. It costs one execution for each such seed.
`unverified_passes_of_a_contradicted_worker_run_again` shows it.

## What sampling cannot detect

The ledger knows only what workers report. Two histories with equal reports must get equal verdicts, so these remain:

- A worker that is wrong on *k* seeds has none of them in a 5% sample with probability 0.95^*k*, which is 60% for ten. A quarantine needs ten
  sampled mismatches without a confirmation in between, so a worker that is wrong only on rare failing seeds is never quarantined. Only `--verify all` helps.
- A lone worker, or several with one fault, cannot be checked at any rate. Let a build fail a seed, and let every execution on those machines pass it with one hash.
  A coordinator executes nothing, so it cannot tell that from a build that passes on healthy machines. A rule that rejects the first farm rejects
  every healthy farm of that size. The canary finds only a fault that also hides the canary's panic.
- Its passes in other campaigns are not audited, because a quarantine belongs to one submission.

## A faulty worker that restarts

An independent test of the farm restarted the faulty one of two workers. A restart changes the random part of a default name, and adds one to a fixed name that
is still live. Two names then contradicted the healthy worker, which was quarantined, and the faulty one verified itself. The campaign exited with 3, but its later passes were wrong.

Two workers then counted as one if their names differ only in those parts and their processes never overlapped. The ledger compares revisions for that, which costs two columns.
The name alone would merge the workers of one machine.
`restarts_of_one_worker_cause_no_quarantine_but_two_workers_of_one_machine_do` shows it.

That fix left a machine that returns under an unrelated name, as a new container does. Its requests are the same as when a healthy worker is replaced by another beside a faulty one,
so one rule must serve both histories. A quarantine in the first verifies wrong passes; no quarantine in the second leaves a farm of two, which reports each sampled difference.
The names are therefore no longer compared: two contradicting workers count as two only if the ledger's rows prove that they ran concurrently. A row that a prune has deleted proves nothing.
`renamed_faulty_worker_causes_no_quarantine_and_does_not_verify_itself` shows it.

| Rejected, without building it | Reason |
| --- | --- |
| The kernel's boot ID as the machine's identity | It survives a new container, but not a reboot or a new virtual machine on the same hardware |
| Keeping the quarantine, and forbidding the remaining worker to verify itself | Nothing could finish the sampled seeds, in either history |

**Cost.** A faulty worker beside a sequence of single healthy ones is not quarantined until two of those overlap. Six tests had let two healthy workers take one turn each.
They now start with a heartbeat of both, and keep their assertions.

## A lone worker

`lone_faulty_worker_does_not_verify_its_wrong_pass` is an expected failure, by the second argument above. A client could execute a sample too, but it need not be another machine, or able to run the
build, and a local campaign has no other party at all. So some farm always remains in which every execution has the one fault.
