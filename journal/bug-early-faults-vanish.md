# Triggered faults vanished after 4,096 later events

**Found by** an independent test of the debugging commands: `--causality` named 60 s for a cause at 2 s, and neither `replay` nor
`explain` mentioned the active isolation.

**Cause.** A summary keeps the last 4,096 fault and process events. Earlier faults were restored from the schedule, which has no time
for a triggered one. `--causality` therefore left that fault out of every branch.

**Fix.** An evicted `FaultStart` moves to `earlier_fault_starts`: for each host while the fault lasts, and for one host afterwards. An
unbounded list of all events would grow with faults times hosts. `explain` shows the earlier faults that were still active.

**Cost.** One optional field in the summary, with 40 bytes per early fault before encoding. Bundles of older builds lack it.

**Test.** `debugging::trace::triggered_fault_is_reported_after_thousands_of_later_events`.
