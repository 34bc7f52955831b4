# An unfixed bug was `resolved`, and a known one `new`

**Found by** an independent test of the web pages.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After 6 failures in 200 seeds and a second run of one failing seed, 25 passes resolved the cause | Only the last campaign with the cause was tested, and its rate was 100% | The test must also hold for the largest campaign that had the cause |
| After `0..200` and `200..900`, the cause was `new` in `0..220` | Every overlapping campaign was left out of the history | Only the directly preceding campaigns that the new range contains are left out |

Ignoring reused verdicts would not fix the first: a seed that was chosen because it failed is as biased with `--fresh`, or in a build
with one more log line. Pooling all earlier rates would let old, low rates delay the result for campaigns of equal size.

An independent test broke the second fix twice. Overlapping ranges, now in the history, counted the same passes repeatedly, so common
seeds are subtracted. A campaign with other parameters between two ranges ended the widening, so it is passed over.

**Cost.** A cause that was rare in a large campaign and then frequent in a small one needs more passes to be resolved.

**Tests.** `repeated_failing_seed_does_not_resolve_a_cause_sooner` and `causes::overlapping_range_keeps_the_earlier_campaigns`.
