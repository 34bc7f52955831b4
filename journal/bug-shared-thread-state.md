# Simulated threads shared parts of the real thread

Found by the independent tests of the guard and of dynamic builds.

A simulated thread is a copy of glibc's block of the real thread, and a switch changed only the thread pointer.

| Shared | Symptom | Fix |
| --- | --- | --- |
| The thread ID in that block | Two threads held a recursive mutex at once. `pthread_getcpuclockid` put the real ID in a failure's message, which was `nondeterminism` | Each copy gets the next number above Linux's greatest ID |
| The DTV, through which a shared library finds its thread-locals | Threads read each other's `__thread` variables, and `std::call_once` crashed | The block is followed by a relocated copy of the DTV |
| MXCSR and the x87 control word | One host's flush-to-zero mode changed another's results | A switch saves and restores their control bits. A thread inherits them within its process |

The set-up function's thread is the real one, and keeps its ID, which a debugger needs.

Each switch reads the two registers. That time was not measured.

The tests are `recursive_mutex_excludes_another_thread`, `library_thread_locals_are_isolated` and `floating_point_mode_belongs_to_a_thread`
in `end_to_end/native_code.rs`.
