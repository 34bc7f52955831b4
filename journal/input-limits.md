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

## Schedules

The `toml` crate holds all tokens, all parser events and a tree before serde sees a value. 280,000 faults, near the limit
of 16 MiB, took 614 MiB, and a 16 MB array of zeros aborted under the 1 GiB cap.

| Option | Result |
| --- | --- |
| A lower size limit | Not tried: a profile can draw 100,000 faults, and its saved schedule must open |
| Count delimiters, as for bundles | Not tried: whitespace and dots allocate too, and a valid file would keep its 614 MiB |
| Parse at most 256 KiB at a time, split before a line that starts with `[[` | Chosen. The 280,000 faults take 120 MiB, and the array is refused in 54 MiB and 0.01 s. The worst chunk found, dotted keys 60 deep, takes 293 MiB |

The split ignores strings. One inside a multi-line string leaves it unterminated, which is an error and not a wrong value.

## Durations

humantime 2.4 carries nanoseconds only above 10^9, so `18446744073709551615s 1000ms` panics in `Duration::new`. The same
call parsed options, schedules, bundles and a coordinator's request bodies. Its source showed a worse fault: it skips
whitespace inside a number, so `1 30s` was 130 s. One function now passes it a term at a time, and adds the terms itself.
`catch_unwind` would have printed the panic and left the misreading.

`farm prune --older-than` alone was case-sensitive, with `6M` as six months. Lowercasing it would have deleted every
campaign older than six minutes, so that unit is refused there.

## Fuzzing

libFuzzer ran 3.5 million inputs in 4 minutes on 4 cores, with no crash: schedules, bundles with a recomputed checksum and
their text and HTML reports, protocol frames, requests, records, TCP headers, library indexes and log filters.
