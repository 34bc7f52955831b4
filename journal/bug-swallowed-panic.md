# A panic was swallowed if its hook or its unwinding waited or exited

**Found by** the independent tests of the facades and of the guard.

**Symptom.** Every seed passed although a thread had panicked: inside a `thread::scope` whose other thread served on; with a
destructor or a hook that was still waiting at a restart or at the end of the run; with a hook that called `exit(0)`; or, with
`restart_on_exit`, in a task whose destructor then aborted. Separately, a hook that kept the result of `take_hook` and never
called it hid the panic's location.

**Cause.** A panic failed the run only where the simulator caught it. A suspended stack is leaked at a kill and at the end of
the run, and an exit never unwinds.

**Fix** (`relaysim-core/src/task/unwinding.rs`). A panic is *fatal* unless the test allows it, a restart covers it (in `main`), or
a `catch_unwind` of the program is on its stack.

- A wait during the unwinding of a fatal panic fails the run at once, so the failure has the panic's time. `thread::scope` now
  waits in a destructor instead of after catching the panic.
- A fatal panic whose hook waits fails the run when its process or the run ends. It cannot fail earlier: the hook may yet exit,
  which `restart_on_exit` covers.
- After a fatal panic, a blocking call skips the destructors of its thread-locals, which could wait too.
- The facade of std wraps `catch_unwind`, `set_hook` and `take_hook`. That replaces the harness's guard, which noticed a new hook
  only when the old one was dropped.

**Rejected.** Failing on any suspended stack with `thread::panicking()` is shorter. It would fail a correct supervisor whose caught
panic happens to be unwinding at a restart.

**Wrong guess.** The first version counted no panic as fatal. Every crate sees the facade, including corosensei, whose
`catch_unwind` is at the root of each coroutine. The simulator's own crates reach the real functions through a glob import of
`std::panic`, which has a module `__untracked` only in the facade.

**Limit.** A library that catches a panic and waits before it resumes it, as crossbeam's and rayon's scopes do, cannot be told from
one that handles it.

**Cost.** Two indirect calls per `catch_unwind` of the program.

**Test.** `end_to_end/sources/processes/panics.rs`.
