# Profile-guided builds

## Problem

A campaign executes one build for hours, on a workload that is known before it starts. A prototype with profile-guided
optimization (PGO) on the full-size relay chain, with fat LTO, on eight one-core machines, gave equal hashes and these
times in ns per delivery:

| Build | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Default | 1465 | 1373 | 995 | 1674 | 1708 | 1785 | 2271 | 1514 |
| PGO | 1165 | 1052 | 1098 | 1259 | 1407 | 1812 | 1952 | 1182 |

The feature also needs a stable build ID, or a campaign would not resume, and a training run that the guard permits.

## Measurements

`relay_chain` with `size=full`, fat LTO, rustc 1.95. Training covered the first 30 million of seed 0's 274 million
events; the measured seeds are different ones. The machine had 32 cores and a load average near 60, so the builds of one
row ran concurrently, pinned to one core. Values are CPU seconds. Sharing the core's caches increases all of them, and
probably reduces the relative gain. Trace hashes were equal within each row.

| Seed | Virtual time | Default | PGO | `x86-64-v2` | `x86-64-v3` | PGO and `x86-64-v3` |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 60 s | 13.17 | 11.20 | 13.29 | 12.88 | 11.43 |
| 2 | 60 s | 13.51 | 11.89 | 13.66 | 13.44 | 12.15 |
| 3 | 60 s | 12.84 | 11.41 | 12.87 | 12.79 | 11.61 |
| 1 | 600 s | 113.1 | 103.8 | | | |
| 2 | 600 s | 117.9 | 107.7 | | | |
| 3 | 600 s | 112.1 | 103.9 | | | |

- PGO saves 7 to 9% of a full run, and 11 to 15% of a 60 s run. The cause of the difference was not measured.
- `-Ctarget-cpu` gains nothing useful: v2 takes 0 to 1% longer, v3 0 to 2% less, and v3 with PGO 2% longer than PGO
  alone. The default stays the baseline CPU, on which every bundle replays.
- Under that load, the clean default build took 153 s. The instrumented build took 203 s and the optimized build 78 s.
  The option therefore pays after some tens of full-size seeds, and is off by default.

A second measurement, at commit e2bf2de, had a newer core, the final flags, training on a 60 s run, and two builds per
core instead of five. For 60 s runs of seeds 4, 5 and 6, the default build took 12.97, 13.08 and 11.41 s, and PGO 11.91,
12.45 and 10.58 s: 5 to 8% less. Which of the differences reduced the gain was not isolated. On 100 small seeds with
`bug=true`, both builds gave the same hashes and the same four failures.

Training again after deleting the cached profile gave a different raw profile, but the same build ID. Only the cache
guarantees that ID, because the profile counts the hang watchdog's checks (15 in one training run, 24 in the other).

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| End of training | 30 million events, checked in the checkpoint hook | A timeout makes the profile depend on the machine. A whole run takes nine times as many events |
| Writing the profile | `__llvm_profile_write_buffer`, sent as protocol frames before the summary, so failed runs have one too | The runtime's file output: its `mkdir` is a `real_file` escape. Defining `__llvm_profile_runtime` excludes it |
| Stable build ID | The raw profile is cached by instrumented build ID and run spec. The merged profile is named after its contents | Training each time: the counters of a run that ends in a `hang` depend on the machine |
| Killed training run | An empty profile is cached, with a warning. Without any profile the default build runs | Retrying at the next command would change the build ID of a partly finished campaign |
| Incremental builds | A cargo target directory per variant | With `--remap-path-prefix`, cargo omits the rustflags from file names, so variants would overwrite each other |

A changed profile recompiles all target crates of the optimized build. Reusing the profile of an earlier build would
avoid that, but the build ID would then depend on the history of edits.

## What failed

- Without `-Cllvm-args=-disable-vp`, the buffer declares value profiles but lacks them, and `llvm-profdata` reports a
  truncated file. Indirect call promotion is therefore unavailable.
- With that flag only in the instrumented build, the optimized build warned of a stale profile for each function with a
  value site. The table's PGO builds were made that way. Both builds now have the flag.
- Three warnings remained: two hash mismatches in harness functions, which differ under `cfg(relaysim_instrumented)`, and
  one for a function that never returns. Users cannot act on them, so the optimized build has `-Awarnings`.

## Making it the default on a farm

A farm executes one build for hours, but PGO could not be a default: it needed the `llvm-profdata` of rustc's LLVM
version, which a plain toolchain lacks.

| Option | Result |
| --- | --- |
| Use PGO only where the tool exists | The speed and the build ID would depend on what is installed |
| The `llvm_profparser` crate | Reads profiles, but cannot write one, and brings nom and others into each user's build |
| **A reader of raw versions 10 and 11, and a writer of indexed version 7** | About 200 lines. LLVM reads old indexed versions, so only the reader follows rustc |

A test merges two profiles both ways, and rustc emits identical LLVM IR with either result. Raw version 11 belongs to
LLVM 23, for which no rustc was available: its layout follows `llvm_profparser`'s description, and has not been run.

Two things had made the build ID unstable, which a default cannot afford:

- **The training seed** was the campaign's first, so `--seeds 100..200` did not extend the campaign of `0..100`. Training
  now starts at seed 0, and tries up to seed 3 while runs fail, since an early failure leaves the hot code untrained.
- **The watchdog's checks** were counted. Excluding its functions by name would miss those that it shares with the run.
  The training run now restarts the timer at each trace checkpoint, so it fires only if the run stalls. Two full-size
  trainings on a machine with a load average near 90 gave identical raw profiles, and the campaign resumed. The profile
  can still differ between CPU models, because the payload hash selects its vector instructions at run time.

A clean profile-guided build of `relay-chain` takes about 570 CPU seconds on that machine, against 240 to 330 for the default
build. compiler-settings.md has the gain.
