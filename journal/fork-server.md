# The cost of a short seed

## Problem

The CLI and its ledger took 0.94 ms of CPU time per seed of a local campaign, against a target of 0.3 ms. A farm's worker has the same code.

## Where the time went

| Measurement | Result |
| --- | --- |
| The CLI's profile with `relay-chain` | Flat: 39% kernel, 13% libc, no function of its own above 1% |
| The same CLI with a C program that prints a recorded summary at once | 0.30 ms user and 0.23 ms system, against 0.85 and 0.51 with real runs on the same cores |
| That C program itself | 0.56 ms. The likely cause is glibc's `cpuid` instructions, which leave the virtual machine |
| A run's system calls | Most follow the request: the guard's traps, and the pages of the statics |

So there were two costs. Starting a process is one. The other is that each run evicts the CLI from the processor's caches, which triples the time of the same code.

## Decisions

**The server forks before it reads a request.** It neither reads nor allocates, so each fork has the memory of a new process at that point, and no address can change.
A later fork would also save the guard's start, but that depends on the test, the seed and the length of the spec, and the traps cannot precede `pthread_create`.

**It forks ahead, and repeats the end of a fork that fails.** The protocol is then that of a process, with one preamble, and the supervision is the same code.

**A further execution of a seed is a new process.** The forks of a server share its random addresses and its stack canary, so two of them would hide a leak of those.
It also makes each second execution a test of the fork.

**A core runs a chain of up to 32 seeds or 200 ms, and the worker then processes their results together.** After 500 ms, a chain delivers what it has and gives
up its other seeds to any core, so a hang delays nothing for long.

**An unsampled pass omits its schedule, and a local campaign reads passes as totals,** as a farm's client does.

## Results

The CLI's user and system time per seed in ms, for `relay-chain` with 40 s and 10 sessions, without the start of the command. One run each.

| | Two jobs, on a busy machine | 1 job | 8 jobs | 32 jobs |
| --- | --- | --- | --- | --- |
| Before | 1.3 | 1.45 | 1.02 | 1.01 |
| The server, the omitted schedule and the totals, which were not timed one by one | 0.85 | | | |
| With chains | 0.53 | 0.90 | 0.54 | 0.51 |
| The run's own CPU time, with the server's: before; after | | 15.9; 15.3 | 15.0; 13.8 | 16.2; 15.6 |
| Wall time per seed and job: before; after | | 16.9; 15.8 | 17.2; 15.4 | 21.6; 18.7 |

The last three columns are from a quiet virtual machine with 32 AMD EPYC cores. The runs' time fell too, so the server has not just moved the cost out of the CLI.
**The target of 0.3 ms is missed.** With one job, the digest of the build, which takes 1% of the wall time, is 0.15 ms of the rest.

## Open

- [A later entry](ledger-targets.md) has longer chains, which decode their summaries at the end.
- The guard's start has over 100 calls of `mprotect`, and is a larger cost than all of the CLI's.
