# How a run reports to its runner

## Problem

Every seed is a fresh process, and its result must come out even when it ends in a signal handler. The process may be
wrapped by qemu-user or a container. The budget for a trivial seed is 3 ms, and a summary carries up to 8,192 trace
records.

## Transport

| Option | Status |
| --- | --- |
| A file-backed shared ring | The prototype kept its last events through 1,300 of 1,300 `SIGKILL`s. Not built here: a container needs a mount for it, and a killed attempt gives no verdict, so its events are never used |
| An extra inherited descriptor | Not built: a wrapper cannot be assumed to forward more than the standard streams |
| Standard input and output | Chosen. The guard turns the writes of the code under test into log frames, so they cannot corrupt the stream |

Constructors and wrappers print before the guard is armed. The reader therefore skips text up to a preamble line, which
also carries the version.

## Encoding of the summary

Encoding plus decoding of a summary with 8,192 records; medians of 200, three alternating rounds:

| Records as | Size | Time |
| --- | --- | --- |
| JSON arrays | 349 kB | 1.33, 1.48, 0.80 ms |
| Raw bytes after the JSON | 262 kB plus the JSON | 41, 41, 31 µs |

JSON alone would have cost as much as the whole process. The other fields stay JSON, so that a field with a default can
be added without a new version.

## Cost of an execution

`Executable::execute` in a release build, on the 14 MB build of `crates/cargo-relaysim/tests/fixtures/harness`. The
machine, an AMD EPYC with 32 cores, had a load average of 44. Medians of three alternating rounds:

| Execution | Samples per round | Median, ms | p99, ms |
| --- | --- | --- | --- |
| List the tests: the floor set by `exec` and exit | 300 | 0.67, 0.78, 1.54 | 3.6, 2.0, 5.3 |
| A trivial passing seed | 300 | 1.17, 1.25, 1.91 | 2.5, 2.3, 11.4 |
| A panic in the user's code | 100 | 3.0, 3.3, 4.0 | 4.0, 4.2, 7.9 |
| An escape, whose location needs DWARF | 100 | 26, 29, 29 | 45, 73, 49 |

The runner reads DWARF only if a failure has no location or one inside a dependency. It reads the whole build each time.
A cache would help only when most seeds escape, so there is none.

## Ending with the runner

The first plan was `PR_SET_PDEATHSIG`. Set by the runner, it needs `pre_exec`, which is unsafe and rules out
`posix_spawn`. Set by either side, it does not reach through a wrapper that forks. Instead the run's otherwise idle main
thread polls standard output for an error, which occurs when the last reader is gone. The test uses `timeout` as the
wrapper.

## Signals inside a write

`loop { println!() }` spends most of its time in the output hook, so the watchdog would interrupt a frame halfway. The
guard defers that signal until the hook returns. A stack overflow cannot be deferred, so the hook touches 16 KiB of stack
before it takes a lock. For any other interruption the summary bypasses the locked buffer, and is still readable because
only whole frames are flushed.

## Replaying a hang

The first version only lengthened the CPU timeout, for emulators. That missed the opposite case: a long but finite poll
that exceeded a short campaign timeout completes under replay's 5 s, and would be reported as a mismatch. Replay now
adjusts the timeout in either direction. Storing the timeout in the bundle would not cover a faster machine.

Retrying after every hang was wrong too. If the record is a faulty worker's completed execution of a seed that really hangs,
the four longer timeouts take 1,705 CPU seconds. Load can only shorten a trace, so replay now retries only a hang that is a
prefix of the record. Such a bundle replays in 5.9 s.
