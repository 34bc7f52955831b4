# Invariants that missed a violation

Found by the independent test of fault injection. The first four showed in 100 of 100 seeds.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A periodic invariant missed a violation of 30 intervals | It was checked only at instants that had an event | The run visits the tick at which one is due. That tick does not count as a pending event, so deadlocks are still detected |
| No last check before `deadlock` or `timeout` | The end was recognized by "no running client" alone | `is_last_instant` covers all three ends |
| The state after a fault that an invariant's marker triggered was never checked | A second check ran only if the last client had returned | The check repeats while a task ran or a fault started |
| The last check read the default for a client's volatile `HostState` | The client had exited before it | The values of the clients that returned at the last instant stay readable |
| `--causality` exited with 3 if a check reached a marker (found later, by an independent test of the core) | The stop before a branch is an extra instant, and had its own check | An instant without a trace event has no check, unless a periodic one is due |

Wrong guesses and rejected options:

- Checking only after a skipped instant is cheaper, but misses an invariant that depends on time, such as "no stall over 5 s".
- Repeating without a limit turns an invariant that wakes a task in every check into a livelock. Wakes alone get 8 checks.
- Keeping a returned client's values for the whole run would show a lock holder that no longer exists. Checking before its
  exit would show a state in the middle of an instant.

The first fix broke replay, which an independent test of it found: 8 of 200 deadlocks were a `MISMATCH`. Idle checks ran only
while a fault was pending, and a check could replace a profile's pending fault, which the saved schedule then lacked. With a
periodic invariant, a deadlock is now reported only after the profiles' windows, which both inputs share. Skipping idle checks
while no event is pending would also replay, but would miss a stall again.

**Cost.** A periodic invariant now runs once per interval in idle time too. `with_host` on a client that has returned still
gives initial values, as documented for every host without a process.

**Tests.** `invariants.rs` in relaysim-core's `simulation` tests, one per row, and one for the replay.
