# Settings succeeded and had no effect

**Found by** a review of the manual's recorded limits, and `raise` by the independent test of the facades.

| Setting | Wrong verdict | Fix |
| --- | --- | --- |
| `panic = "abort"` | A supervisor passed that dies in production | The build passes the setting to the harness. After its hook, a host's panic fails the run, or aborts if it is allowed |
| tokio's `unhandled_panic` | The same | An allowed panic closes the runtime or `LocalSet`, whose driver then panics |
| `RLIMIT_NOFILE` | A leak of files never gave `EMFILE` | Files and sockets each subtract the other's count from the limit |
| Signal masks | A handler ran while its signal was blocked | A signal is held if the process's only thread has blocked it, until any thread unblocks it |
| `start_paused` | A sleep of 1 s took 1.001 s | The runtime's timers fire at their deadlines |
| `raise` | signal-hook's `emulate_default_handler` was a `crash` | It calls the handler, or takes the default action of a signal that a fault has sent |

The first version also aborted for a caught panic, so `restart_on_exit` covered that of a task, which must fail the run. It also took a process
with idle workers for a single thread, and ignored `SIG_DFL` after a listener of tokio. Clients unwind, because they are the test's code. That version took a client inside
`with_host` for that host, so its failed assertion only restarted the host; an independent test found that.

**Cost.** Tests that relied on a setting being ignored can fail. `panic = "abort"` adds a rustflag, so such a project is rebuilt once.

**Still open.** Only `pause` fails with `EINTR`. TTL, other resource limits, `SO_BINDTODEVICE`, a non-zero `SO_LINGER` and `atexit` have no effect. A
mask affects neither tokio's listeners nor a default action, and `panic = "abort"` in a configuration file of cargo is not read. None was attempted.

**Tests.** `end_to_end/sources/panic_abort.rs`, and `signals.rs`, `timers.rs` and `files.rs` in `end_to_end/sources/processes`.
`signal_interrupts_a_blocking_call` is expected to fail.
