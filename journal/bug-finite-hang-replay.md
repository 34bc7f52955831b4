# A hang in a finite poll did not replay on a faster machine

It was a documented limit: 21 of 38 hangs that were recorded under an emulator with `--hang-timeout 10ms` gave a `MISMATCH` natively, because no timeout
of replay's search interrupted the poll.

`replay` now requests [the hash at the hang's event count](bug-divergent-hang.md). If that is equal, the replay has matched the whole record, and a note says that the poll is finite.
It costs no further run. `a_hang_in_a_poll_that_is_too_short_to_interrupt_is_no_mismatch` shows it.

`trace`, `explain` and `shrink` need the run to *end* in that poll, and still depend on the search. Ending it at the next event was rejected: the simulator
is then in the middle of an update, and cannot write a summary. A check before every poll would work, but costs time in every run.
`trace_shows_a_hang_in_a_poll_that_is_too_short_to_interrupt` is marked as expected to fail.
