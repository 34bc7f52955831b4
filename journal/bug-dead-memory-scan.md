# The scan of dead processes' memory decided addresses and verdicts

Found by the independent tests of the guard and of replay. The inexact memory limit was already known.

## Symptoms

- After generated restarts, up to 24 of 40 failures did not replay if a map's order depended on addresses, as hashbrown's does.
- A run of more than 34.4 s of CPU time was `nondeterminism`, and `--hang-timeout 34375ms` changed the hash of a short one.
- Four correct servers with 8 MiB each were `unsupported` within 500 restarts, and so were relays that cached random bytes.
- Safe code read another incarnation's bytes through a reference in a `#[repr(packed)]` field.
- After a restart, 80 MiB of live memory passed a limit of 64. A scan of a large heap was reported as a `hang`.

## Cause

A [conservative scan](dead-process-memory.md) freed the blocks and stacks of dead processes to which no aligned word pointed.
It took too much for a pointer: stale words, which differ between the fault generator and a saved schedule; random bytes; and
times in nanoseconds, because the heap starts at 34.36e9. It also missed unaligned pointers. Its result decided the free lists,
the heap's growth, the addresses of stacks and a verdict. Both executions of a campaign had the same stale words.

## Options

| Option | Assessment |
| --- | --- |
| Exclude the simulator's statics and stacks from the roots | Padding and ordinary integers remain |
| Let the scan release pages, but reuse no address | A reviewer's prototype replayed 160 of 160 bundles. But a packed reference then reads zeros |
| Make released pages inaccessible, and repeat the seed without releases after an access | Exact. Not built: streamed output, snapshots, debuggers and the prefetcher's scan would each need a special case |
| Delete the scan | Chosen |

## Fix

What a dead process has leaked stays allocated. The only limit is the address space, and using it up is a reproducible `unsupported`.

The memory limit applies to an exact count of the bytes that live processes own. A heap within the limit cannot exceed it, so
counting starts only when the heap outgrows it, with one pass over the owner table that reports progress to the watchdog.
Fragmentation therefore no longer counts.

An abandoned stack keeps only its frames, because a list of the test can link to a pinned value there. The rest is unmapped, and
the next stack ends just below those frames. Each stack has 512 KiB of spare addresses for that. Without this, 20,000 killed threads
would use up the address space.

## Cost

Real memory grew with what dead processes leaked, and `memory_limit_mib` did not bound it. Peak resident memory for 500 restarts, in quick builds:

| Workload | Before | After |
| --- | --- | --- |
| 4 servers with an untouched cache of 8 MiB | `unsupported` | 780 MiB |
| 40 relays with 8 MiB of random bytes | `unsupported` at 2,767 MiB | 4,458 MiB |
| The same with constant bytes | 599 MiB | 4,458 MiB |

Each allocation and deallocation tests one flag. Once the heap exceeds the limit, they are out of line and new memory has no huge
pages, which would keep reserved capacity resident. That time was not measured.

## Swap files

That growth was itself a regression, on a farm of small machines. When a process starts and memory has grown by 64 MiB, the guard now
writes each 2 MiB of heap that is three quarters dead, and each dead writable mapping, to an unlinked file, and maps that file
privately in its place. Every byte keeps its address and value, so the estimate of what is dead needs no proof, and an access needs no
handler and no second run. A file is never written twice, so snapshots can share it. A shared mapping would have let forks see each
other's writes, and compression does nothing for media. A full disk only leaves the pages resident.

The 40 relays now peak at 688 MiB, with random or constant bytes. It costs disk space and the time to write it, and the prefetcher no longer scans such a heap. The owner table and the frames of dead
threads stay resident.

A review found that each file had a name between its creation and its removal, so a kill could leave an empty one. It is now created with
`O_TMPFILE`, where the file system has that. A run that leaked 410 MiB replayed with a read-only, full or missing directory, under QEMU, from the
snapshots of `open`, and after `shrink`. `swap_directory_gets_no_entry_and_changes_no_result` keeps the cases of the directory.

## Tests

`leaks_of_dead_incarnations_leave_real_memory` took 797 to 908 MiB without swap files, and must stay below 390.

In `harness/memory.rs`:

- `integers_that_equal_addresses_of_dead_memory_change_no_address` sends heap, mapping and stack addresses in a map's order. The test
  keeps them as integers in one execution and masked in the other, so it needs no particular layout. The hashes differed.
- `unaligned_references_to_values_of_dead_incarnations_stay_valid` read another buffer's bytes.
- `memory_limit_applies_to_the_peak_of_live_memory_after_a_restart` passed 33 MiB with a limit of 32.
