# Opening what each release stored

## Problem

[The manual](../docs/formats.md#files-of-earlier-releases) promises that the files of every release still open. The tests hold samples of each format, but no old build,
and [the previous check](first-release-check.md) covered one release, before batches, shards, trials and diagnoses.

## Method

Each release's own CLI and library built the tutorial's program with three tests: `stale` panics in about half of its seeds and has a trigger, `stuck` is a TCP client that
ends as a `timeout`, and `passing` records a value. That CLI then wrote:

- a local ledger with seven campaigns, one of them interrupted by `SIGKILL`, and its bundles and build;
- two exports, a shrunk schedule with its bundle, two JSON reports, and known-failure files with their IDs;
- farms on SQLite, on PostgreSQL with MinIO, and from 361c2d8 on PostgreSQL alone. Each had three finished campaigns, and an active one of 800 seeds whose workers and
  coordinator were killed after about 60 verdicts.

A script ran today's CLI on a copy, and checked each exit code. It compared every field of every old JSON verdict but its bundle's path with today's output, and required exactly one
verdict per seed. "Today's build" is the same program with today's library. All builds had the quick profile.

## Results

The script ran 404 commands and 61 comparisons of verdicts, at b940b8f7 and again at 76ed2925, with equal results. Nothing was lost.

| Artifact | Command | eed4887 | 361c2d8 | 7153d485 |
| --- | --- | --- | --- | --- |
| 3 bundles and 2 exports | `replay`; one also with `--debug` and under qemu | Equal hash | Equal hash | Equal hash |
| | `trace` in four formats and with `--names`; `explain` as text and page | Works | Works | Works |
| | `explain --causality` | Only omits faults | Works | Works |
| | `tasks` | Exit code 2: no task lists | Works | Works |
| | `export`, and `replay` of the result | Works | Works | Works |
| A bundle and an export | `shrink`, and `replay` of the result; `recheck` | Works | Works | Works |
| A bundle | `open`, and `trace` through it | Says that it has no snapshots; equal output | Equal output | Equal output |
| | `shrink --farm` | Works | Works | Works |
| | `explain --causality --farm` | **Failed**; fixed | Works | Works |
| An export | `farm upload` | Works | Works | Works |
| A build | `run --executable`, with `--fresh`, `--save-bundles` and `--trace full` | Equal hashes | Equal hashes | Equal hashes |
| | `run --shards 2` | Exit code 2: no shards | The same | The same |
| | `compare` with itself and today's build, also on a farm | Works | Works | Works |
| A schedule | `run --schedule` with the old build, and with today's | Equal hashes; fails too | The same | The same |
| The local ledger | `run` with more seeds, also of the interrupted campaign; three report formats | Every verdict resumed | The same | The same |
| | `run` of today's build | Both tests' causes `ongoing` | The same | The same |
| A report | `run --baseline`, with both builds | `ongoing` | The same | The same |
| Known failures | `run --known-failures` with the old build | Tolerated | Tolerated | Tolerated |
| | The panic's ID with today's build | Exit code 1 | Tolerated | Tolerated |
| | The timeout's ID with today's build | Exit code 1 | Exit code 1 | Exit code 2, with its successors |
| Each farm | `coordinator`, `copy-store`, `list`, `attach`, `run` with more seeds, `replay URL` | Every verdict equal | The same | The same |
| | The active campaign | Finished, with its old verdicts | The same | The same |
| | `farm diagnose` | **Failed**; fixed | Complete | Complete |
| | Up to 150 linked pages and files, before and after a prune | All served | All served | All served |
| | `prune --drop-passes`, and then `--include-failures` | The first kept every bundle | The same | The same |

The changelog has an upgrade step for each cause ID that changed. The manual now says that only an ID of 0.1.1 gets a list of its successors.

### Programs of 7153d485

Only `relay-systems` has been edited since that release, so CI already runs the other examples as released. The released tutorial's files and commands gave the described results
with today's CLI and library. The released `relay-systems` passed 60 seeds of each
system against today's library, and its bug `stale_drain` failed one of the first 245 seeds.

## The defect

A build of eed4887 rejects a branch request, and `explain --causality` then only omits faults. A farm's worker reports that rejection as text, so the fallback never saw its type.
The command exited with 4, and both diagnoses of that build ended as `failed`.

| Option | Assessment |
| --- | --- |
| Probe the build locally before each analysis | It costs a set-up for every build, to serve one release |
| A new kind of attempt error in the protocol and the ledger | The same, in stored data |
| Recognize the message in the farm's trial executor | Chosen. Workers and clients are of one release, so it is compared with the error's own text |

## Not checked

Profile-guided and dynamically linked old builds, ledgers of more than a few thousand verdicts, and the disks of an old replicated stack.
