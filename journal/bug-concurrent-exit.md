# Two exits at one instant were a `deadlock`

**Found by** the independent test of the facades.

**Symptom.** "pause() blocked the only thread of the simulation", by seed, if two tasks called `process::exit`.

**Cause.** Preempted polls resume before an exit takes effect. std lets one thread exit, and parks each further one in `pause`, which
the guard rejected.

**Fix.** `pause` blocks the simulated thread until a signal handler has run. It cost nothing.

**Failed attempt.** The first version blocked forever. An independent test showed that a program which waits for `SIGTERM` in `pause` then
never reached its shutdown code, and passed.

**Tests.** `tasks_exit_at_one_instant` and `pause_returns_after_a_handler`.
