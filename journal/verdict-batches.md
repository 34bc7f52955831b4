# Verdicts in batches

## Problem

The ledger kept a row of JSON for each pass: 1,100 to 3,100 bytes with its indexes, so 10^8 passes took over 100 GB. Pages,
reports, the history and `prune` decoded every row, which took 7 s to 37 min for 10^7 seeds (prototype results). Each seed
must keep its own verdict and hash.

## The format

A worker encodes the passes of a lease into one immutable batch, and sends their totals with it. The coordinator stores the bytes
without decoding them, and merges the totals into each campaign's row. A failure has a row of its own.

Bytes per pass, for real verdicts of `relay-chain` with seeds of 15 ms, which have 788 bytes as JSON:

| Passes in the batch | JSON, Zstandard level 3 | Level 19 | **Columns** | Columns without fault statistics |
| --- | --- | --- | --- | --- |
| 667, a lease of 10 s | 181.9 | 169.9 | **41.2** | 28.8 |
| 200 | 203 | 193 | **44.8** | 30.8 |
| 33 | 234 | 230 | **65.8** | 43.6 |
| 1 | 591 | 586 | **690** | 441 |
| 200 of `size=small` | 212 | 202 | **52.6** | 34.4 |

The hash is 16 of these bytes. The totals add 997 bytes to a batch.

| Option | Judgement |
| --- | --- |
| Compressed JSON | Four times too large. The fault statistics of a verdict are compressed text already, and digits compress badly |
| A column for each field, written by hand | Not built. Each new field of `Outcome` would need a new format |
| Columns derived from the JSON text: the numbers after equal literals, as offsets from their minimum | **Built.** It is lossless and knows no schema. `one_shard_hash` was added meanwhile, and needed no change |
| Keeping fault statistics only in the totals | It would meet the goal of 40 bytes. Rejected: a campaign that covers a part of a batch would get wrong totals |

Encoding takes 38 to 50 µs per pass, and decoding 22 to 25 µs, or 2.3 to 3.4 µs without the statistics. These were measured
before `Compressed` kept a Zstandard context per thread, whose gain was not measured by itself.

**A wrong guess.** The sums of floating-point totals depend on the order of the batches, so a report's mean run time differed in its last
digit after `prune --drop-passes`. The sum is now rounded to nanoseconds. The means of recorded values can still differ that way.

## Open

- A run of over 5 s is a batch of one, with 690 bytes, until [it is merged](ledger-limits.md).
- The coordinator decodes the batches for a client with `--message-format json`. The client could do that.
- The load generator repeats 16 executions, so its 19 to 65 bytes per verdict understate real storage.
