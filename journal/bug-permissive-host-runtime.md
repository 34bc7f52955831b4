# A host's own runtime permits what tokio forbids (deliberate)

**Found by** the review of known bugs: in `add_host`, `spawn_local` without a `LocalSet` and `blocking_lock` in the first poll passed 8 of 8
seeds, and panic on tokio.

**Cause.** That runtime is the simulator's interface, and no copy of a production runtime. Tests spawn tasks that hold an `Rc`, and a
host's first poll may call a synchronous function that builds its own runtime. [The manual](../docs/tokio.md#runtimes) promises both,
so they stay.

**What was checked.** The code that production runs has its own runtime, in `add_process` or `add_program`. There `spawn_local`,
`blocking_lock` and `block_on` panic as in tokio, and needed no fix.

A multi-thread runtime without `worker_threads` always has a free worker, as on a machine with enough CPUs. Only an explicit count finds
their exhaustion.

**Tests.** `process_is_refused_the_calls_that_tokio_forbids` covers the main future and a task of both flavors.
`program_is_refused_the_calls_that_tokio_forbids_and_then_fails` covers a binary.
