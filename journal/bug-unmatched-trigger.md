# A trigger that could never match left the campaign green

Found by the independent test of fault injection: a relay that panics on any restart passed 100 of 100 seeds with exit
code 0, because the restart's trigger named the wrong host. A wrong occurrence, or an event outside the profile's window, did the same.

**Cause.** The expectation was keyed by the marker or text, and met before the host, occurrence and times were tested.

**Fix.** Each expectation is now a trigger of its own, in the same table, so it is met under exactly the trigger's conditions.
Of the triggers of one line that differ only in the occurrence, the highest represents all, because every verdict lists the expectations.
The first version put the host and occurrence in the message, which is the key. An independent test showed that a trigger drawn
from the seed then became hundreds of expectations, some never met. The key is now the line, the event and a number.
An empty log text, whose saved schedule could not be parsed, is now a usage error.

**Cost.** A campaign with a trigger that never fires now exits with 2; `allow_unmatched_trigger` exempts it.

**Test.** `triggers::each_trigger_expects_its_own_host_occurrence_and_window`.

A related miss: `tracing::debug!(message = text)` was matched in its quoted and escaped form, because the visitor had no
`record_str`. `faults::campaign_counts_markers_and_its_schedules_give_the_same_hashes` now has such a marker.
