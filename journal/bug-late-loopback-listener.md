# A loopback `connect` reaches a listener that is bound later (open)

Found by an independent comparison with Linux: after `spawn(server)`, an immediate `connect` succeeds in every seed. On a
current-thread runtime, Linux refuses it.

**Cause.** The port is looked up when the SYN arrives, one tick later.

**Failed attempt.** Refusing inside `connect` gave the missing failure. It also failed 7 of 8 seeds of a program that calls `yield_now`
between the two, which works on a current-thread runtime of tokio: the simulator does not run tasks first in, first out. The late lookup
hides that difference, so the attempt was reverted. A fix needs that order first.

**Tests.** Both programs are in `tcp_under_faults.rs`, in relaysim-tokio's `deployments` tests.
