# A hang in a finite poll did not replay on a faster machine

It was a documented limit, which the review of known bugs reproduced: 21 of 38 hangs that were recorded under an emulator with
`--hang-timeout 10ms` gave a `MISMATCH` natively, because no timeout of replay's search interrupted the poll.

## Fix

A first fix made `replay` request [the hash at the hang's event count](bug-divergent-hang.md). `trace`, `explain` and `shrink` still
reported a mismatch, and `replay` printed the outcome of the whole run, often `PASS`.

Every replay of a hang now requests that hash, and the run ends instead of starting a later poll. An equal hash matches the
whole record, however long the poll takes. The poll itself still runs, so an endless one keeps its output and its backtrace.
Ending the run at the next *event* was rejected: the simulator is then in the middle of an update.

`shrink` and `--causality` change the input, so their trials have no recorded poll, and still need a timeout that interrupts it. If
there is none, they say so and exit with 2. Archived builds of earlier releases keep the search.

**Cost:** the test of one flag per poll, which was not measured.

**Tests:** `a_hang_in_a_poll_that_is_too_short_to_interrupt_is_no_mismatch` and
`debugging_commands_end_at_a_hang_in_a_poll_that_is_too_short_to_interrupt`.
