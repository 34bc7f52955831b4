# Instructions that read the machine

## Problem

Three gaps had one cause: an instruction that reaches the machine without libc.

- `cpuid` in ring, cpufeatures and C code saw the real CPU. The corpus's controls differ between Nehalem and Haswell.
- rustix's inline `syscall` could only be denied, even for `getpid`. A value served from seccomp's handler would be the
  real one under qemu-user, which has no seccomp.
- For the same reason, a failure that seccomp or `PR_SET_TSC` detected did not replay under qemu-user.

## Options

| Option | Result |
| --- | --- |
| CPUID faulting | Not tried: qemu-user lacks it. |
| `--cfg rustix_use_libc`, `OPENSSL_ia32cap` and similar switches | Not tried: one switch per library, and nothing for the next library. |
| Replay patches only the instruction at which the record failed | Not tried: it closes only the third gap. |
| Replace the instructions in the file | Rejected: glibc executes them before any handler exists, and would select its SSE2 `memcpy`. |
| List the addresses after linking, and replace the instructions when the guard is armed | Chosen. |

The build searches for the opcodes and confirms each match by decoding from the start of its function. The guard
overwrites only the first byte, so the `SIGILL` handler identifies the instruction from the second.

## Cost

The corpus's executable has 224 sites on 41 pages, each of which is copied on write. Median CPU time of 300 alternating
executions of an empty run, on a 32-core virtual machine at a load average of 75:

| Series | Without traps | With traps |
| --- | --- | --- |
| 1 | 1,366 µs | 1,640 µs |
| 2 | 1,339 µs | 1,618 µs |
| 3 | 1,521 µs | 1,773 µs |

That is 0.27 ms per run. Cryptography also lost AES-NI, which [doubled the time of QUIC](quic-speed.md) until `cpuid` reported it. The
core's own vectorized hash would have lost AVX2, so it now detects the CPU before the guard is armed.

## Constructors

Constructors used to run before the guard, because `inventory` registered the tests with them. With `linkme` the linker
collects the tests, so the harness knows the seed and the declared inputs first, and runs constructors under the guard.

## Shared libraries

This was later replaced by a table per library: see [that bug](bug-unguarded-native-code.md).

A build archives its libraries, so it can edit the copies. `rdrand`, `rdseed` and `rdpid` become `ud1`, which differs in one
byte and keeps the operand, so the guard needs no table. Stripped libraries have no symbols, and a linear sweep could corrupt
OpenSSL's tables in `.text`, so the unwind table lists the functions. `cpuid` stays, because the loader's `IFUNC` resolvers
execute it before any handler exists.
A library's constructor precedes the guard too, so `.preinit_array` installs the handler of `SIGILL`.
