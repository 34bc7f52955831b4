# Uninitialized stack bytes depended on the CPU and on the command

A documented limit, which the review of known bugs reproduced with a program that sends 8 KiB of uninitialized stack.

## `trace` and `explain`

A capture called a function at each event, and a campaign at one in 128. Its frame and scratch registers stayed on the stack.
[The side stack](machine-dependent-values.md) had reduced 74 differing words to 21.

The comparison and the call are now one block of assembly. The callee runs on another stack and preserves every register, and the block
restores the word that the return address overwrote. That stack is the lower half of the signal stack, because a signal handler can append
an event too. Calling the hook in every run was rejected, since it costs a call per event.

The set-up function also saw copies of the capture's options. They are now created on the side stack, directly in the trace.

## Another CPU model

Each variant of glibc's string functions leaves other values in the scratch registers, which `snprintf` saves.

| Attempt | Result |
| --- | --- |
| Select the SSE2 variants, apart from `memcpy` and three others | The hash still differed. Restricting all of them cost `tcp-proxy` 29% of CPU time (8 to 74%, five pairs) |
| Keep the variants, and bind each reference to a stub that clears the registers, and the frame of those that have one | Chosen |

Two more sources appeared after that. `errno` kept a value from start-up that differed under QEMU, and `printf` saves it; it is now cleared. A
lazily bound library saved the real CPU's registers at each first call; the build now makes its copies bind at start-up.

## CPUs without BMI1

They date from before 2014, and execute `tzcnt` as `bsf`, whose result for 0 differs. glibc's `printf` of 0.5 stores a count that follows from it, which left three words.

Of glibc's functions that a run can call on such a CPU, only `__printf_fp_l` has that instruction, at six sites. The build now lists them, and the guard traps them
if the real CPU lacks BMI1, at a signal each. In the stripped `libc.so`, it lists those of each function that is not vectorized. On other CPUs no code changes.

Replacing the prefix, so that every CPU executes `bsf`, was rejected: a glibc that is compiled for BMI1 may depend on the result for 0. Trapping it in all C code was too,
since a decompressor executes one per match. The test's own C code can therefore still differ, if it counts the zeros of 0 and stores the result.

## What remains

**`--log`.** The arguments of a statement are expressions of the user's function, and can contain `?` or `.await`. The compiler keeps their
temporaries in that function's frame, and may give the same slot to a padded struct. So any execution that evaluates them differs from one that does
not. Evaluating them in every run would run side effects that production omits. The command names the cause, and `replay` repeats without logs.

An attempt copied the stack before each printed `tracing` event, and restored it afterwards, with inline assembly in the user's function. These are the words of a quick
build that differed between `--log off` and `--log info`:

| The program reads | Unchanged | 64 KiB below the stack pointer restored | And 512 bytes above it |
| --- | --- | --- | --- |
| 32 KiB below the function that has logged | 19 | 0 | 0 |
| The same, after that function has returned | 51 | 28 | 0 |
| The padding of a struct in that function | 2 | 2 | 0 |
| 32 KiB after a `?` in an argument has returned | 43 | 43 | 43 |

Restoring the dead part leaves the usual cases, the second and the third. Restoring the frame too is unsound, because it holds live variables. When an argument grew a local `Vec`,
safe code got the freed pointer back, and read another vector's elements. Both were undone.

## Cost

A call and 24 clearing instructions for each string function, and no vector register lives across an event. In five alternating pairs of quick builds, 30
virtual seconds at full size took a median of 2.16 s instead of 2.05 s for `tcp-proxy`, and 2.90 s instead of 2.79 s for `voice-rooms`. Both are within the spread of the runs.

## Tests

`uninitialized_stack_bytes_are_equal_while_events_are_captured` and `..._in_every_environment` in `harness/environments.rs`, and
`stack_after_a_variadic_call_is_sent` in `end_to_end/sources/native_code`. `..._while_logs_are_printed` is expected to fail.
