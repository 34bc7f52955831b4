# Memory limits for stored files

## Problem

Bundles had a limit of 64 MiB after decompression, and builds one of 4 GiB. The guess that a size limit bounds memory
was wrong. Each figure is from one run of the debug CLI under `prlimit --data` of 1 GiB.

| Input | Before | After |
| --- | --- | --- |
| Bundle that decompresses to 64 GB of zeros | Refused, 91 MiB | The same |
| Bundle with 16 million one-letter host names | Accepted, 1,002 MiB, 6.3 s of CPU | Refused, 88 MiB, 0.5 s |
| Bundle with 16 million `[0]` in a fault, which serde buffers for `flatten` | Abort | Refused, 88 MiB, 0.7 s |
| Export of 3.5 GB | Abort | Refused, 23 MiB, 0.1 s |
| Export whose build decompresses to 64 GB of zeros | Grew until an allocation failed | Refused, 25 MiB, 1.6 s |

## Options

- A lower size limit, not tried: the worst expansion is over 50 times, so it would have to refuse ordinary schedules.
- Chosen for bundles: count commas and opening brackets before parsing, and estimate memory from them. The encoder
  applies the same check, so no unreadable bundle is written. The worst input found below the estimate's limit of
  512 MiB, nested objects in a fault, took 594 MiB and 2.3 s.
- Chosen for exports: decompress twice, first only for the digest. A single pass into a temporary file would write 4 GiB
  before the refusal.

## Left alone

- A schedule of 1,000 faults parses in 29 MiB, 10,000 in 44 MiB, and 280,000, near the limit of 16 MiB, in 614 MiB.
  A 16 MB array of zeros aborts under the 1 GiB cap. The limit stays because a profile can draw 100,000 faults.
- `humantime` panics on a duration of exactly 2^64 s, such as `18446744073709551615s 1000ms`.

## Fuzzing

libFuzzer ran 3.5 million inputs in 4 minutes on 4 cores, with no crash: schedules, bundles with a recomputed checksum and
their text and HTML reports, protocol frames, requests, records, TCP headers, library indexes and log filters.
