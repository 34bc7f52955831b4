# A long run that diverged and then hung counted as a pass

An independent test of the farm used a real leak that leads to an endless loop. In runs of more than 8,192 events, every such seed passed.

## Cause

Load can cause a hang, so a hang that is a prefix of a completed execution is ignored. The comparison used the checkpoints and the last
records that both traces retained. A long pass retains no record near the hang, so up to 1/256 of the run was not compared. If the
store had lost the hang's bundle, nothing was.

## Fix

The execution after a hang reports its hash at the hang's event count. That is exact, and needs no bundle. If the pass came first and its
excerpt cannot decide, the hang is recorded as a failed attempt, and an audit compares it after the verdict.

Streaming the events before the hang was rejected: it needs the bundle, and still leaves a gap before the hang's retained records.

The search for the first differing event now has the hang timeout of a second execution. With a fixed 60 s, each such seed took minutes.

## Cost

One comparison for each 128 events. Two more executions if a long pass is followed by a hang. Archived builds of older releases ignore the request,
and keep the inexact comparison.

## Test

`hang_is_compared_exactly_with_a_trace_that_is_longer_than_its_excerpt`. The older
`hangs_do_not_overrule_a_completed_execution_whose_bundle_is_lost` used the hang of another seed, which is now rightly a mismatch. It uses a true prefix instead.
