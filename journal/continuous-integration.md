# The duration of CI

## Problem

`.ci/run` ran its steps in sequence. The end-to-end tests share a build lock, and one fixture with other features held it
for two minutes while it compiled the simulator in one codegen unit. After five minutes, 24 of 68 tests had passed.

## Changes

These are single runs on 32 cores shared with other work (load 40 to 110), so only large differences mean anything.

| Change | Before | After |
| --- | --- | --- |
| Fixtures use 16 codegen units, and six that recompile dependencies use `opt-level = 0` | Stopped, see above | 70 tests in 578 s |
| Unoptimized and profile-guided fixtures have their own target directories; `memchr` is optimized | 578 s | 79 tests in 272 s |
| The examples' tests build without LTO, in 16 codegen units | `relay_chain`: 213 s | 26 s |
| Third-party examples use `opt-level = 1` | quic-relay: 262 s | 139 s |

With five concurrent jobs, two cold runs took 586 and 640 s, 162 and 185 CPU-minutes, and 16 GB.

## Failures found

- Fat LTO merged a test's call of `abort` with an inlined one. The merged call had line 0, so the failure had no
  location. The same test had passed a few commits earlier. The shadow build now passes `-enable-tail-merge=false`,
  which adds 3% to relay-chain's code. In 21 alternating runs of 10 seeds, CPU time was 956, 1,318 and 1,569 ms (minimum,
  median, maximum) without the flag and 903, 1,358 and 1,681 ms with it. That noise cannot exclude a cost of a few
  percent. The harness tests keep the default profile, because only they found this.
- The multicast test on real tokio failed in 2 of 128 runs of two concurrent copies. Linux delivers a datagram while any
  socket on the machine is a member of the group. The group now derives from the sender's port.
- Linting with `--manifest-path` failed: cargo reads `.cargo/config.toml` from the working directory, and madsim needs
  its flags.
- A stale lock file passed, because the first build updated it. `--locked` in the lint job would race with the other jobs'
  builds, so `cargo metadata --locked` checks all 13 workspaces before any job starts. That takes 5 s with a warm cache.

## CPU time

Sampling every process showed no single cause. A fixture's own crate compiles in about a second. The cost is its
dependencies, which cargo builds again for each set of features: the lint job compiled `syn` 18 times, and the
unoptimized fixtures compiled the simulator 6 times.

These are single runs. Load changes CPU time by more than most of the changes do: with equal settings, the third-party
examples took 40 CPU-minutes alone and 55 during CI.

| Change | Result |
| --- | --- |
| Fixtures use level 0 unless optimization can break their test | Little. Optimized fixtures still need two builds of the simulator |
| The profile-guided fixture shares the optimized target directory | One build fewer, about 2 CPU-minutes |
| The examples' tests at level 0 | Runs took longer than the builds had. They use level 1 instead of 3 |
| Third-party examples at level 0 | Stopped after 57 CPU-minutes, because a run takes 3 to 19 times as long |
| Level 0 only for their 16-seed campaigns | 51 CPU-minutes against 47 at level 1, since two levels share no dependency. Removed; commit 6494df0 has it |
| Third-party examples without line tables | 40 CPU-minutes against 47, and 2.7 GB against 3.8 |

In total, the changes at best paid for the 41 tests that were added meanwhile.

| From a fresh clone | Before | After |
| --- | --- | --- |
| `.ci/run` | 162 and 185 CPU-minutes | 157 CPU-minutes |
| `cargo xtask test` on 2 cores | 39 min 30 s, 67 CPU-minutes, 11 GB | 40 min 50 s, 72 CPU-minutes, 9.8 GB |
| The README's first command on 2 cores, which these changes do not affect | 14 min 18 s | 16 min 48 s |

Temporary projects were left behind only by killed test processes. Each directory is now locked, and the next test
deletes those without a lock.

## A flaky `ETXTBSY`

A test of the runner failed once with "Text file busy". It had just written a script, and another test's child held a copy of that
descriptor until its own `exec`. Runs were already retried after that error, but the listing of tests was not. Both now share the retry.
It cannot help when a runner command executes the build, so those tests create their scripts in a separate process.

## Artifacts that replaced each other

A rustc wrapper logged 29 unoptimized compilations of the core in one run. Cargo omits the rustflags from file names if one
remaps a path, so one dynamically linked fixture and its static neighbours kept replacing each other's dependencies. relaysim's
wrapper now adds that flag, and fixtures use three target directories. The end-to-end tests then compiled it 11 times.

| Single cold runs of `cargo xtask test` | CPU-minutes | Load average |
| --- | --- | --- |
| Before, on 12 cores, which selects one directory per level | 118 | 25 to 45 |
| After, with the targets in sequence | 79 | 30 to 95 |
| After, with concurrent targets, as an unprivileged user with an empty cargo home | 109 | About 50 to 95 |

The difference between the last two was not explained; load is the likely cause. The target of 25 is out of this design's
reach: the workspace takes 10, the fat-LTO fixture 4 to 6, and each further set of flags compiles the simulator again.

## One queue

A cold run took 30 to 43 minutes and 29 GB. The aim was 15 minutes and 20 GB on 32 idle cores.

| Cause | Change |
| --- | --- |
| The ignored tests started after all others | One nextest queue, long tests first. `share_fixture!` builds a fixture once for all test processes |
| About 80 projects waited for one build lock | A target directory per test group. A group has projects with equal features, so a developer who runs one module still fills one directory. A pool of leased directories would compile each set of features in several of them |
| Each project left two executables of 60 MB | They are deleted with the project, as is the directory of a fat-LTO build |
| Eleven campaigns, two installations and 19 lints ran in sequence | Concurrent groups and jobs, whose directories are deleted when they pass |
| Four campaigns spent 2 to 3 CPU-minutes each in the unoptimized CLI, probably in debug information | Level 1 for the crates that read it. The CLI's sampled total fell from 37 to 23 CPU-minutes, in runs under different load |

A nextest setup script was not used for the fixtures, because it delays every test.

| Cold runs on 32 cores | Duration | CPU-minutes | Peak disk use, with temporary files |
| --- | --- | --- | --- |
| All projects with other flags in one directory; one small build beside it | 20 min 16 s | 476 | 35 GB |
| Those projects in a directory per group, and started early | 18 min 10 s | 465 | 41 GB |

**Both aims are missed, and the disk use grew.** No core was idle for the first 14.5 minutes of the first run, so 476 CPU-minutes cannot fit 15 minutes: the
tests take 308, the examples 103, the installations 26 and the lints 12. The simulator is compiled about 60 times, which took about a third
of a sampled run. The last four minutes of that run used three cores.

Wrong guesses:

- Giving every build a low priority, to protect the farm's timeouts, starved the fat-LTO builds, which are serial. They now have the normal priority.
- Scheduling alone was expected to suffice. Concurrent groups also raise the disk's peak: 16 stacks have 13 GB of temporary files while the
  builds have 14 GB.
- 16 stacks at once, beside the builds, overload the machine: in one of two runs, a write to etcd timed out before the test's first fault.
  With a limit of 8, a run took 19 min 46 s. See below for the disk.
- Starting `xtask` directly, to avoid cargo's lock, lost `RUSTUP_TOOLCHAIN`, and a dependency's rust-toolchain.toml then selected a missing compiler.

Not tried: one workspace for the examples (features would unify, such as both providers of rustls), a simulator that does not depend on the
features of `syn` and `libc`, one build for the three fat-LTO fixtures, and smaller write-ahead logs in the stacks.

## The stacks in memory

The stack's tests kill processes, but never discard the page cache, so their databases are now in a private tmpfs, and 14 run at once. That removes their 13 GB and their `fsync` calls
from the disk. Each of the 36 takes about 85 CPU-seconds, mostly in `curl`, `etcdctl`, Patroni and etcd. Polling less often would change the timing of fault tests, so it was not done.

| Cold runs on 32 cores | Duration | CPU-minutes | Peak disk use, with temporary files |
| --- | --- | --- | --- |
| 48dd0155, with 1,883 tests. The main lint job ended at its first step | 17 min 35 s | 442 | 37 GB |
| 03162784: the serial groups start earlier, and there are 42 slots instead of 32 | 19 min 29 s | 532 | 38 GB |
| c06500ad, with 32 slots and 1,931 tests. All jobs passed. Other builds and a diagnosis ran beside it | 21 min 39 s | 518 | 39 GB |
| 5db53c88, with 1,968 tests, of which one named a moved file. Other work ran beside its first half | 22 min 8 s | 541 | 29 GB without temporary files |
| 5a1e5668, with 1,970 tests. All jobs passed. Two builds and two campaigns ran beside it | 22 min 27 s | 537 | 29 GB without temporary files |

No core was idle for 14 minutes. The rest was the groups `cargo` and `delegation`, whose builds run in sequence and had started late, because waiting tests held the slots.
More slots were a wrong guess, and were reverted. The lint job explains only 13 of the 90 further CPU-minutes.

In the second run, a stack test failed with `etcdserver: request timed out`. It pauses a member and then writes to etcd itself, and the write is lost if that member is etcd's leader.
With the leader moved there first, the test failed 2 of 2 times. With the write repeated, it passed 2 of 2. Only that error is accepted, and only once.

Copying a prebuilt target directory into each group cannot work: the rustflags contain that directory's path, for the sysroot and the linker scripts, so cargo compiles everything again.

A profile of the tests without the stack had 70% of its samples in rustc and LLVM, and 14% in the CLI. Instances of `BTreeMap` are 22% of the core's unoptimized code and over 40% of the guard's,
so fewer of them would shorten every build, also a user's. That was not tried.
