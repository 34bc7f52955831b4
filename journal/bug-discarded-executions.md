# An observed failure or mismatch was discarded

Independent tests of the farm, of local campaigns and of the operator's tools found more than ten ways to exit with 0 after a
worker had seen a failure. With a real leak in 1 of 100 executions and no fault at all, 4 of 11 divergent seeds were `passed` and
`verified`. Deterministic tests cannot show any of them, and every recorded history had been deterministic.

| How it showed | Where the outcome was lost |
| --- | --- |
| An idle worker, or Ctrl-C, during the search for the first differing event | The worker searched for up to 30 s before it reported anything |
| A late second run, a failure on an expired lease, a worker whose name was taken | Only a late *first* run was compared, and only with an *existing* verdict |
| A straggler's failure after the campaign's last verdict | The client had exited |
| A wider `--seeds`, or attaching again | The outcome belonged to one submission's job |
| A concurrent execution that diverged and hung; a concurrent pass after a failure | The ledger dropped it without a comparison |
| A store outage or a pause during an upload | A stale lease cancelled the upload too |
| A lost bundle, also after `copy-store` | The worker then ignored the outcome |
| `prune` deleted unconfirmed failures and mismatches | It tested only `failed_count` |
| A `hang` overruled a pass; a pass after a hang was `verified` | A stale pass was dropped; any earlier outcome set `compared_worker` |

## Cause

Outcomes belonged to an attempt, a lease, a job or a submission, and vanished with it. Earlier fixes each closed one path.

## Fix

- Every result with an outcome goes into the table `executions`, unless it is inserted as the verdict. Whether its lease is
  current decides only whether it can *become* the verdict.
- One function, `compare_verdicts`, runs after either table changes. Agreeing rows are deleted, so the table stays small.
  A contradiction becomes a `MISMATCH` with its bundle. Statuses, `prune` and `copy-store` read those tables.
- A worker reports a differing second execution at once. The next lease merges the two and searches.
- Cancellation kills a run, but never drops one that has ended. If its bundle cannot be saved, the outcome is sent without it.
- A lease that the ledger ends stays in `revoked_leases`, and the submission waits for its answer or its expiry.
- The ledger has no traces, so it cannot tell whether a late hang is a prefix of the verdict. It creates an *audit*: a job for
  a decided seed, whose result is only compared.

## Rejected

- **Making a late failure the job's provisional outcome**, and copying outcomes into the jobs of a wider range. That gives the
  verdict `nondeterminism` instead of a pass with a `MISMATCH`, but again needs one rule for each path.
- **Comparing across `--fresh`.** After a faulty machine, no command could ever clear the mismatch.
- **Checkpoints in the ledger**, to compare hangs there. They are too far apart to be exact, and would enlarge every verdict.

## What a second independent test found

- The first version never cancelled an upload, so one worker that could not upload kept a green campaign active forever. It now has 30 s.
- An audit of a finished submission never ran. It now makes the submission active again.
- A failure in another campaign was compared only with later passes, and `--fresh` for one seed ended the comparison for all.
- `prune` deleted a bundle that another campaign's `MISMATCH` named. A cancelled campaign did not name two differing passes.
- A repetition kept the job of a decided seed, whose hang then recurred with a shorter timeout and gave exit code 4.
- A first hang ended the concurrent leases, so a pass on a much faster worker could not become the verdict. They now continue.
- A pass that arrived after a `hang` verdict was compared only by its event count. That was [fixed later](bug-failures-of-lost-workers.md).

## Cost

Ledger version 5, and new fields in the exchange. A mismatch takes one more lease. A campaign whose last seeds had duplicates ends up to a third of a
lease duration later, or a whole one if that worker died. An expired lease is not awaited, so its failure can arrive after the client has exited. It then
shows in `farm list`, in `farm attach` and in a repetition of the command.

## Tests

`relaysim-campaign/tests/ledger/executions.rs`, `end_to_end/farm/mismatches.rs`, and the checker's promise `Mismatch` in
`nondeterministic_test_with_hangs_passes_the_check`. One older test expected no conflict for a hang with the event count of a
pass but another hash. No prefix can have those, so it now expects a conflict, and a true prefix was added.
