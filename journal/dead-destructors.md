# Destructors of a killed process

## Problem

A kill drops the process's futures under `catch_unwind`. If two fields of one future panic in `Drop`, Rust aborts, and the run
was a `crash`. Production runs neither destructor. The same holds for a destructor that aborts, exits or blocks, for a panic
hook that exits, and for a panic that poisons a lock of the test.

## Options

Only the last was built; the others were rejected by analysis.

| Option | Drawback |
| --- | --- |
| Leak the futures | Each restart leaks a process's memory, which becomes a phantom `memory_limit` |
| `longjmp` out of `abort` | Reuses a stack that may hold pinned values, such as a waiter in a `Notify`'s list |
| Stop in the panic hook, before unwinding | std then holds its hook lock, and aborts at the next panic |
| Drop each future on a coroutine, and abandon it at an abort, exit or wait | Leaks that task and 8 MiB of address space |

## std's panic count

An abandoned unwinding never reaches `catch_unwind`, so `thread::panicking()` would stay true, and no lock would be poisoned
again. No public function lowers the count. `panicking()` returns false while the global count is zero, and that static has a
symbol, which the guard's build script finds as it finds the CPU feature cache. The guard zeroes it in a temporary panic hook
and restores it afterwards. A test checks that a later panic still poisons a lock. A standard library without the symbol fails the
build.

## Left fatal

A stack overflow or a segmentation fault can interrupt the allocator, so the run cannot continue; it is `unsupported`. A
`hang` is found by CPU time, so abandoning it would depend on load. Escapes keep their kinds, because an orderly shutdown
would run the same code. Each of these failures has a note that the process had ended.
