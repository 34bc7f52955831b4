# Correct programs that preemption failed

## Problem

Preemption is on by default, so a correct program that it fails is a wrong answer. [An independent check](shards-and-preemption-check.md) had left four kinds open. About 25
short programs, each with one way to wait or to share state, found five more. `end_to_end/sources/processes/preemption.rs` has the tests.

| Program | Failing seeds before | Mechanism |
| --- | --- | --- |
| A loop on `try_recv` of tokio's oneshot or on a watch's `borrow` | 12 of 12 each, `hang` | Reads of dependencies count |
| A loop on std's `try_recv` | 12 of 12, `hang` | The facade's `Receiver` gives a spin hint |
| A pthread mutex or `rwlock`; `pthread_once` | 12, 12 and 11 of 12, `unsupported` | A futex wait of C suspends its thread |
| A pthread spin lock | 12 of 12, `hang` | `pause` in C is a spin hint |
| A main future borrows the test's `RefCell` across a free tokio lock | 16 of 16 | Its process keeps the turn, as at a point |
| A `RefCell` in a thread-local that the test shares | 12 of 12 | Such a test has no points |
| A log argument takes three kinds of lock | 2 of 12 replays | The suspension counts the users of locks |
| New: a long loop over the test's atomic, or under its lock | 12 and 11 of 12 | A spin yields only where a point could preempt, or after 65,536 operations |
| New: a tokio lock is polled under the test's lock | 12 of 12 | tokio's locks obey the rule of the points |
| New: `try_lock` of the test's tokio `Mutex` | 12 of 12 | The rest of that poll is not preempted |
| New: a client spins on `try_lock` of tokio | 12 of 16, `hang` | Hints count in clients too |

Each now passes at least 30 seeds, and 40 of 40 logged replays match. The 63 correct programs of the earlier check pass 40 seeds each. The seeds that find the races of `races.rs` among the first 12 are unchanged.

## A loop without a hint

| Option | Verdict |
| --- | --- |
| The watchdog resumes the preempted thread | Rejected by analysis. A loop that counts its iterations would depend on load |
| Repeat the run without that preemption | Rejected. Each such seed and replay would first wait for the timeout |
| A statement in each `while` and `loop` of the workspace | Rejected. It misses loops in dependencies, and stops vectorization |
| A hint in the failing `try_` function of each known channel | Only for std, whose atomics the facade cannot reach |
| **Test one flag at each lock, `load`, `swap` and `compare_exchange` of a dependency** | Chosen. The flag is set only while a thread is preempted |

The simulator is a dependency too, and its allocator is full of atomics. But it has one thread and uses only `Relaxed`, while a loop that waits for data needs `Acquire`. The ordering is a constant after
inlining, so that test removes the simulator's atomics, log levels and counters at no cost. Its locks remain, and are excluded by their path once a count expires.

Each site has its own count. A common one would include the initialization of shared lazy statics, which depends on the shards.

## Locks of C

Counting held locks would need a wrapper for each function, and would miss `pthread_once`, stdio and a library's own futex. The guard already traps `syscall`, but its handler cannot be suspended, because it is on the signal stack.
It now returns to a stub that saves the registers on the thread's stack, and waits there. That also makes C's condition variables work. A second signal without `SA_ONSTACK` would have let the kernel save
them, but the size of its frame depends on the processor.

**Wrong guess.** The stub first called `std::hint::spin_loop`. In the guard's own probes that is a trapped `pause`, and the stack overflowed.

## Borrows

Safe code gives a `RefCell` to two threads only through a shared thread-local. Otherwise the other borrower is another process, which ran when a turn ended during a preemption at a tokio lock. The first test of that passed, because its
turns were too short to end there.

A facade of `RefCell` that yields when a borrow fails would also cover `unsafe impl Sync`. It was not built: `LocalKey::with_borrow` exists only for the real type, and a crate that no longer compiles is worse than this phantom.
Comparing a shared thread-local with its value at the start of the turn would keep more points, but misses an `Rc<RefCell>` in it.

## Log arguments

Marking each place that preempts had missed the yield of a spin, and the `yield_now` in the slow path of parking_lot, which can hold the writer bit. The one function that suspends a thread now counts those that were preempted with a lock, and
those that then wait or yield with one. Statements are omitted until all have resumed.

## Cost

`--release`, at full size for 45 to 180 virtual seconds, against the same commit with all points, flags and lock counts compiled out. Both builds shared one core of an otherwise idle 32-core AMD EPYC, for 10 seeds
at once. Each figure is the median ratio of user time, which includes the CLI, in one of three rounds.

| Program | Cost | Range of the 30 seeds |
| --- | --- | --- |
| `relay-chain` | 1.7, 1.6 and 1.5% | 1.0 to 2.7% |
| `voice-rooms` | 1.7, 1.6 and 1.3% | 0.6 to 3.3% |
| `quic-chain`, with fast cryptography | 1.8, 1.8 and 2.5% | 1.2 to 3.5% |

The flag was not measured by itself. It also gates `spin_loop`, which was an indirect call.

## Planted bugs against 7153d485

Failing seeds among the same new ones, up to 200 failures or a time limit. 25 of the 33 bugs have at least 50 failures in each version, and need 0.84 to 1.13 times the seeds. The others:

| Bug | 7153d485 | Now | Seeds needed |
| --- | --- | --- | --- |
| `dirty_read` | 17 of 639 | 14 of 800 | 1.52x |
| `uncancelled_migration` | 64 of 774 | 69 of 1,068 | 1.28x |
| `orphan_confirmation` | 32 of 2,000 | 26 of 2,000 | 1.23x |
| `stale_epoch` | 12 of 2,000 | 11 of 2,000 | 1.09x |
| `stale_watch_revision` | 24 of 624 | 30 of 800 | 1.03x |
| `stuck_circuit_breaker` | 19 of 633 | 26 of 800 | 0.92x |
| `overwritten_cache_slot` | 7 of 859 | 14 of 1,159 | 0.67x |
| `stale_drain` | 4 of 886 | 8 of 1,195 | 0.67x |

The three above 1.2x were chance. With other seeds, and the commit before these fixes:

| Bug | Seeds | 7153d485 | Now | Seeds needed |
| --- | --- | --- | --- | --- |
| `dirty_read` | 3,000 | 43 | 53 | 0.81x |
| `uncancelled_migration` | 3,000 | 262 | 233 | 1.12x |
| `orphan_confirmation` | 12,000 | 184 | 193 | 0.95x |

Without planted bugs, that commit passes 1,000 new seeds of each test of the tutorial, `relay-chain`, `tcp-relay`, `overlap-bugs`, both relay systems, `deployed-relay`, `stream-leases`, `process-state`,
`control-plane`, `quic-relay`, `turn-relay` and the fixed `quinn-mtu-panic`. With the fixes, `tcp-relay`, `overlap-bugs` and `udp-system` passed 1,000 again, and `tcp-system` the 934 of its time limit. The bugs of the
tutorial, `relay-chain` and `deployed-relay` were also compared before the fixes.

## A second round

| Program | Failing seeds of 12 before | Mechanism |
| --- | --- | --- |
| A loop on a dependency's `Relaxed` load | 12, `hang` | Every operation of a dependency that returns a value counts |
| New: a dependency's lock that loops on `fetch_or` | 12, `hang` | The same |
| A loop on `is_finished` of a task; of a thread | 12 each, `hang` | A spin hint |
| A client's loop on its own atomic | 2, `hang` | While a thread is preempted, the test's code has countdowns that stay 0, and its sites count like those of a dependency |
| Found by an independent test: a loop on `libc::pthread_mutex_trylock` or `pthread_rwlock_trywrlock` | 12, `hang` | The `libc` crate's five non-blocking locks give a spin hint when they fail. Callers in C do not, because the guard could reach glibc's own functions only by private names |
| An adaptive pthread mutex | 12, `real_clock` | glibc takes the jitter of its backoff from `rdtsc`. The build replaces that instruction in the two functions that have it, and the guard returns 0 in a shared glibc |
| A mutex with priority inheritance; one that is also robust, with timeouts | 12 each, `real_syscall` | The guard emulates the four futex operations on the word that holds the owner's ID |

Each passes 40 seeds of an unoptimized static build. All but the loop on `trylock` also ran 200 of an optimized dynamic one, and passed. The two with priority inheritance had already failed at `pthread_mutex_init`, where glibc tests the kernel's support.

The ordering had been what excluded the simulator's own atomics. The rustc wrapper now starts the paths of its crates, and of `log` and `tracing`, with two slashes. That is the same file for every tool, and as much a constant after inlining
as the test for a relative path. It replaces the search for `relaysim` in the path of a lock, and the simulator's locks no longer test the flag. With `--release` at full size for 30 s, and both builds on one core of a busy machine, the user time of three seeds changed by
-2.5, -2.3 and -1.8% in `quic-chain`, and by -1.8, -1.5 and -0.4% in `voice-rooms`. The old build always started first, so that shows only that the change costs nothing.

No mechanism for every loop was found. These were rejected by analysis:

| Option | Drawback |
| --- | --- |
| The watchdog single-steps the loop, proves that it repeats one state, and resumes the preempted thread | Atomics are plain accesses in a simulation, so the optimizer can move a load out of a loop that has no call. Such a loop never sees the other thread's store |
| After a `hang` beside a preempted thread, the runner repeats the seed without preemption | Only the second, longer timeout makes a hang final, so each seed would take 35 s. The decision would be a new input of replays, trials and comparisons |
| Wrappers of `Arc` and `OnceLock` | `Arc` has coercions and receiver types that stable Rust allows no other type |

## Open work

- A loop without a hint on an `Arc`'s count, `OnceLock::get`, std's `try_send`, a volatile load or plain C code is still a `hang`. A note names the preemption. Such a loop also hangs without any preemption if it runs before the thread for which it waits.
- A thread that is preempted with a lock of its host, and then needs the test's, deadlocks with one that takes them in the other order: 16 of 16 seeds. Yielding before the test's lock would preempt the test's code instead.
- A log argument can still wait for a `OnceLock` or a lock of C that a preempted thread holds.
- On AArch64, a wait in C stays `unsupported`. The stub's variant for builds with AVX has not run.
