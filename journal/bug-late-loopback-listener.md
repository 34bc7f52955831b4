# A loopback `connect` reached a listener that was bound later

Found by an independent comparison with Linux: after `spawn(server)`, an immediate `connect` succeeded in every seed. On a
current-thread runtime, Linux refuses it.

**Cause.** The port was looked up only when the SYN arrived, one tick later.

**Failed attempt.** Refusing inside every `connect` also failed 7 of 8 seeds of a program that calls `yield_now` between the two. That works on a
current-thread runtime of tokio, which runs tasks first in, first out. The simulator does not, and the late lookup hides that difference.

**Fix.** A `connect` to a closed loopback port is refused unless tokio could have run the listener's task first. That needs a task that was
runnable before the connecting poll, or a call in that poll which yields only in tokio: a name lookup, or a socket's first wait for its driver.
The run queue already has the cause of each wake.

An independent test found two programs that this refused in half of the seeds, and tokio never does. A wait before the `connect` was ready only
because the seed had run another task early. So the connecting poll must also be the first of its process's turn.

**Cost.** A program with that race now fails in every seed, also on a multi-thread runtime. A store per socket call in a runtime that the
program has built. An unrelated poll or runnable task in that instant still hides the race in its seed.

**Tests.** The `loopback_connect_*` tests in relaysim-tokio's `deployments/tcp_under_faults.rs`. The expected failure
`connect_is_refused_before_a_later_bind` shows the hidden race.
