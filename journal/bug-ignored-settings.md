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

## Interruptions, masks, exit handlers and limits

| Setting | Wrong verdict | Fix |
| --- | --- | --- |
| `EINTR` | An event loop that unwraps `poll` survived `SIGHUP` | Each blocking call registers under its thread, and a handler ends that of the receiving thread by the rules of signal(7). std's `accept`, `connect` and `sleep` repeat the call |
| Masks of several threads | A signal that all threads blocked was delivered | The core has a mask per thread and per runtime, and holds the signal before any listener or default action sees it. That replaces the count of threads |
| `atexit` | A lock file that a handler removes stayed | Each process has a list, which a return of `main` and `exit` run |
| `RLIMIT_FSIZE`, `NPROC`, `MEMLOCK`, `AS`, `DATA` | A program passed beyond its own limit | Each is compared with a lower bound of the real use, so it fails only where Linux does |

The exit handlers of C code are left out on purpose. OpenSSL registers one that frees its global state, and the simulator then drops the
tasks of the ended process, whose destructors use that state.

An independent test found three regressions. The heap of a process includes its socket buffers, so a correct program exceeded `RLIMIT_DATA`.
Only single allocations were then compared; [the sum](#the-sum-of-allocations) came later. A signal that was pending before its handler existed did not
count as that of a fault. And exit handlers ran as async code, where `block_on` panics.

**Cost.** A table entry per blocking call. A process that lowers `RLIMIT_AS` below the memory limit makes the run count every allocation.

## The sum of allocations

Seven blocks of 10 MiB passed an `RLIMIT_AS` of 64 MiB. A process with a limit now has a table of the blocks and private writable mappings that its tasks
request while the simulator's state is not borrowed. That leaves out TCP and UDP buffers, and the queues of Unix sockets and pipes now grow under such a
borrow too. A mapping stops counting as a whole at any `munmap` or `mprotect` in it, which keeps the sum a lower bound.

The first version ended the run at the allocation, and an independent test showed a correct cache that evicts when `try_reserve` fails. The allocator now returns
null, as on Linux, and only an abort that follows is a `memory_limit`. Another independent test found the same failure with a `#[global_allocator]`, whose table
of blocks counted towards the limit and was refused. It no longer counts (`cache_evicts_at_its_data_limit`).

**Cost.** Two or three B-tree operations for each block of such a process; that time was not measured. What it stores in the test's state counts as its own.

**Tests.** `sum_of_blocks_ends_as_memory_limit` and `data_limit_*` in `end_to_end/sources/processes/limits.rs`.

## C code, CPU time and the stack

The guard's `sigaction`, `signal`, `sigprocmask` and `pthread_sigmask` now call the functions that serve the `libc` crate (`handler_and_mask_of_c_apply`).
An independent test of that fix found that C code which saves and restores an action disabled tokio's listener, because the saved action was the default.
tokio's first listener now replaces the action by a handler that calls the previous one (`restored_or_chained_action_keeps_the_listener_of_tokio`).

The other three were built into the simulator and run on two seeds each. Each attempt found its planted fault and broke another program, so none was kept.

| Still open | Attempt | Result |
| --- | --- | --- |
| Exit handlers of C code | C's `atexit` adds to the list of the process | The handler's file appeared. But a program that calls `exit` while a task holds a slot of a C pool, which the handler frees, got `SIGSEGV` in both seeds: the simulator drops the tasks after the handlers, and Linux never does. Leaking those tasks instead [deadlocks correct tests](bug-destructors-after-kill.md#running-no-destructor-failed). A named error would fail every exit of a program that uses OpenSSL |
| `RLIMIT_CPU` | Each switch adds the thread's real CPU time to the outgoing process | A busy client got `SIGXCPU` at another event in each execution, so both seeds ended as `nondeterminism`. Any other measure is not the time that Linux limits |
| `RLIMIT_STACK` | `setrlimit` protects the caller's stack from 128 KiB below the limit | A frame of 1 MiB overflowed a limit of 256 KiB, as on Linux. It also did so in a program that had used that depth before the call, which exits with 0 on Linux: the limit stops only growth. Stacks are reused, so their pages do not show how deep this process has been |

**Tests.** `end_to_end/sources/panic_abort.rs`, and `signals.rs`, `limits.rs`, `timers.rs` and `files.rs` in `end_to_end/sources/processes`.
`exit_handler_of_c_runs`, `cpu_limit_ends_a_process` and `stack_limit_ends_a_process` are expected to fail.
