# How the guard intercepts the operating system

## Problem

A run must be reproducible, and must end when it touches the real machine. It must also replay under qemu-user, which
has no seccomp. So values have to come from inside the executable, and the kernel may only deny.

## Replacing libc's functions

| Option | Result |
| --- | --- |
| `-Wl,--wrap=NAME` | Rejected without a trial. `RUSTFLAGS` also reach the user's binaries that do not link the guard, where `__wrap_exit` would be undefined. |
| Define the symbols, with `--allow-multiple-definition` | Chosen. The flag covers names such as `exit`, which share an object of `libc.a` with symbols that are always linked. The real `pthread_create` is reached as `__pthread_create_2_1`. |

Every probe gave the same result with fat LTO, apart from addresses and the hashers that are seeded from them. Five
probes were also tried in a dynamically linked build, and worked.

## seccomp

The prototype allowed a list of system call numbers. That cannot tell the guard's `write` or `mmap` from that of the
code under test. The filter now allows one instruction address, plus `rt_sigreturn`. It has eight instructions and is
written directly; seccompiler's rules are keyed by number and arguments.

The first version served trapped calls such as an inline `getrandom` from the `SIGSYS` handler. That was wrong: the run
would pass on the farm and get real entropy under qemu. A trapped call now continues only where the kernel's own result
is reproducible too. The executable's own instructions are now served by [traps](instruction-traps.md).

The prototype protected `[vvar]`, which needs `/proc/self/maps`. Removing the vDSO's execute permission needs only
`AT_SYSINFO_EHDR`, so it does not depend on a mounted `/proc`.

## CPU features

regex allocates differently on Nehalem and Haswell; the corpus's control shows it.

| Option | Result |
| --- | --- |
| CPUID faulting | Not tried. qemu-user lacks it, so a native run and its emulated replay would see different features. |
| Rewrite `cpuid` instructions after linking | Not tried. It would also cover `rdrand`, but needs reliable disassembly of hand-written assembly. |
| Fill std's feature cache before any constructor | Chosen: two stores. `build.rs` finds the private symbol in the sysroot, and start-up asserts the effect, so a change in std fails loudly. |

Code that executes `cpuid` itself, as ring does, was covered later by [traps](instruction-traps.md).

## Hashers that read the clock

fastrand, and foldhash with `std`, read the clock at first use. Recognizing them in a backtrace would depend on inlining.
Instead the guard depends on both crates. Cargo unifies them with the user's copies, and the guard initializes them
before it denies the clock. A new incompatible version needs one more dependency line. Without `std`, foldhash is seeded
from addresses alone, so hashbrown's order would be equal for all seeds; the guard advances its state by a seeded count.

## Start-up cost

Median of 400 alternating executions of an empty body, from `posix_spawn` to `wait4`, on a 32-core AMD EPYC virtual
machine at a load average of 50-70. Wall time in the first series was mostly run-queue delay.

| Configuration | CPU µs, two series | Wall µs, two series |
| --- | --- | --- |
| Static executable without the guard | 953, 927 | 4,422, 1,211 |
| Guard without kernel layers | 1,428, 1,136 | 7,881, 1,441 |
| Without seccomp only | 1,454, 1,178 | 7,882, 1,588 |
| Without the vDSO trap only | 1,560, 1,224 | 7,921, 1,687 |
| Without the TSC trap only | 1,565, 1,234 | 7,900, 1,678 |
| Whole guard | 1,557, 1,253 | 7,537, 1,669 |

The layers cost about 0.1 ms, so they are always on. The run's thread exists only to fix the addresses of thread-locals.
On an overloaded machine it probably explains the extra 3 ms of wall time, as one more wait in the run queue.

## Surprises

- Under qemu-user 7.2, reporting a segmentation fault faulted again. Realigning the stack on entry to the signal handler
  fixed it.
- rustix was meant to be the probe for a direct vDSO call, but its clock read never reached the vDSO trap. The
  probe now parses the vDSO itself.
- Formatting a `Backtrace` calls `open("")` when `/proc/self/exe` is absent, which ended the run with `real_file`. An
  empty path now gives `ENOENT`, as on Linux.
