# The time of an optimized build

## Problem

After an edit of only the test package, `--release` of a workspace with moq-relay 0.17.10 (366 packages) took 20 minutes on one core, and a farm's
build did that twice. The targets on 8 cores were 5 and 10 minutes, with runs at most 5% slower, and the goals 2 and 4.

## Where the time goes

CPU seconds of each rustc, with rustc 1.95 on a 32-core VM at a load average of 60 to 110. Such figures vary by a third.

| Phase | Fat LTO, one codegen unit | Thin LTO, one unit | Thin LTO, 16 units, LLVM's own inlining thresholds |
| --- | --- | --- | --- |
| All libraries, once | 1,190 | 1,310 | 800 |
| Their critical path: moq-net, then moq-relay's library, then its binary | 45 + 120 + 103 | 141 + 133 for the last two | 28 + 74 + 68, in parallel units |
| The test and its LTO, after each edit | 808, on one core, 10.9 GB | 792, on all cores, 5.0 GB | Crashed after 430 |

So an edit costs only the last step, and thin LTO has the same work, but divides it.

## Result

Wall seconds until the first run starts, on 8 cores of an otherwise idle 32-core VM whose other cores ran the other builds. Each was measured once. The
workload has 12 sessions, so its training took 8 s; that of a full-size run takes minutes.

| Build of the moq workspace | Cold | After an edit of the test package |
| --- | --- | --- |
| `--release`, fat LTO | Stopped after 667 | Not reached |
| `--release`, thin LTO | 384 | **132**, with 602 CPU seconds |
| `--pgo`, as for a farm | 654: instrumented 307, training 8, optimized 339 | **348**, with 1,480 CPU seconds, of which under 60 s precede the optimized build |

`--release` meets its target and misses its goal by 12 s. A farm's build meets its target and misses the goal of 240 s. Its figure is from a later commit, 8878bc40, with nothing
else on the machine, and with no optimized artifact in the cache, as after any change of the profile. The test package started to compile at 143 s, so the last 205 s are moq-relay and the link.

For `relay-chain`, the instrumented build took 140 s instead of 225 s; the two shared 8 cores. Six runs of the optimized builds took 3.3 to 5.5 s against
3.4 to 5.6 s before, and 3.7 to 4.6 s with thin LTO, all with equal hashes. That spread hides a difference of 10%. moq took 3.1 to 4.3 s with
`--pgo`, and 3.7 to 4.6 s with `--release`.

## Run time

CPU seconds of three seeds. The builds of a row shared one core, and had equal hashes.

| Program | Fat | Thin, one unit | Thin, 16 units | The same, with `-import-instr-limit=500` |
| --- | --- | --- | --- | --- |
| `relay-chain`, full size, 40 s | 5.04, 4.77, 5.16 | | 5.55, 5.27, 5.76 (+11%) | 5.55, 5.24, 5.72 |
| The same, another round | 5.51, 6.83, 5.79 | 5.71, 6.97, 6.01 (+2 to 4%) | | |
| moq, 12 sessions at 2 Mbit/s, 40 s | 2.10, 2.38, 2.54 | 2.14, 2.42, 2.56 (+1 to 2%) | | |

The guess was that 16 units would be the answer, and that a higher import limit would recover their loss. It recovered nothing, even at 2,000, and doubled
the link. The profile shows small functions of the user's crate, such as a key's `eq`, as calls; probably thin LTO cannot import a function that has edge guards.

## Decisions

| Decision | Reason |
| --- | --- |
| One codegen unit stays | 16 cost 11% |
| Thin LTO above 200 packages, and fat LTO below | A small build's fat LTO takes a minute or two, and 3% of a night is 30 core-hours. The size of the bitcode would predict better, but cargo needs the profile before it exists |
| The instrumented build has no LTO | LLVM adds the counters before it. The wrapper removes the flags, because another cargo profile would change the hash in each symbol's name, and so lose the profile |
| A program compiles from its library's metadata | That removes the shorter of the two from the critical path |
| A new profile still recompiles the dependencies | In a night of 1,000 core-hours, those 20 CPU-minutes pay if a stale profile costs 0.04%. Keeping it would also make the build ID depend on the history of edits |

## What failed

- **LLVM 22.1 crashed in thin LTO** with 16 units, in each of four links: an instruction of one of the core's functions named a function that no module contained.
  The guess was an unnamed global of the edge guards, but `name-anon-globals` changed nothing. At optimization level 1 the link passes LLVM's verifier. The cause
  was not found. No link with one unit has crashed, but the wrapper repeats a crashed link with fat LTO.
- **Thin LTO silently merges two definitions of a `#[no_mangle]` name,** where fat LTO fails. A first check read the object files after LTO, in which only one
  is left. The build now reads the index of each archive.

## Open work

- lld's thin LTO has a cache, with which an edit would optimize only the affected modules. The table of statics needs the object files of that link.
- The fallback to fat LTO has no test, because no small program is known to crash. Nor has the fallback from fat LTO for a duplicate symbol, or the flag that
  recompiles dependencies when the wrapper's source edits change: each would compile the simulator twice more.
