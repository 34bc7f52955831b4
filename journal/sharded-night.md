# A campaign of sharded runs

**500 full-size seeds with 8 shards got one verdict each and no mismatch, but miss the 60 s: both programs have a mean of 60 to 61 s, and a p99 of 123 and 151 s.** Shards made a run 3.4
and 4.2 times as fast, for 2.3 and 1.9 times the core-hours.

## Questions

One machine cannot answer these, because they concern differences between machines, and the loss of one.

1. What are the mean and the p99 of 500 full-size seeds of `video-fanout` and `quic-chain` with 8 shards, on ten 8-core machines with other tenants? What do they cost beside one shard?
2. Does each seed get one verdict when a worker is killed and another is paused, and does a fifth of the seeds have equal hashes on other machines?
3. [One machine of twelve](shards-on-farm-machines.md) made shards useless. Does steal time explain such machines?

## Method

8878bc40 with `--pgo` ran on eleven 8-core AMD EPYC machines with one worker each, and a coordinator on SQLite behind the recording proxy. That commit precedes [the fewer pauses](shard-pauses.md) and
[the access history](access-history.md). One worker was paused from about 200 to 320 s, and another was killed at about 560 s, which left ten.

```sh
relaysim run --farm URL --executable BUILD --seeds 7000..7250 --parameter size=full --shards 8 --verify 20% --no-diagnosis
```

The first 40 seeds of each program then ran with one shard on the same machines, eight at once. **`quic-chain` has its real cryptography here,** because the build lacked the feature `fast-crypto`. That was an oversight,
and makes it about twice as slow as in the other tables.

## Results

| | `video-fanout`, 8 shards | 1 shard | `quic-chain`, 8 shards | 1 shard |
| --- | --- | --- | --- | --- |
| Seeds; failures | 250; 0 | 40; 0 | 250; 14 | 40; 6 |
| Mean, p50, p99, maximum (s) | **60.8**, 55, **123**, 131 | 252, 242, 315, 315 | **60.0**, 55, **151**, 157 | 206, 204, 253, 253 |
| Runs over 60 s | 36% | All | 35% | All |
| Core-hours of 250 runs | 33.8 | 17.5 | 33.4 | 14.3 |
| Computing, exchanging, waiting (%) | 65, 12, 23 | | 42, 3, 55 | |
| Second runs, all on another machine; mismatches | 61; 0 | | 72; 0 | 6; 0 |
| Seeds with the hash of 8 shards | | 40 of 40 | | 40 of 40 |
| Duration of the campaign | 1,981 s | | 2,152 s | |

The checker found no violation in 21,301 requests, of which 15 failed. One lease was lost, and three were duplicates. The workers were 90% busy over all four campaigns, which overlapped at their ends.

**The failures of `quic-chain` were not planted.** A session got no answer in the last 10 s. The search for their cause found [a phantom of the simulator](bug-quic-chain-stall.md), which three seeds per program had never shown.

## Replays of exports

Another machine ran two seeds of each program again, with the farm's hashes, and one with `corrupt=true`. Each export then replayed its 8 shards on 2 cores, beside other such replays. **All ten replays matched.**

| Export | Natively (s) | Under QEMU 7.2 (s) |
| --- | --- | --- |
| `video-fanout`, passing, 600 virtual seconds | 233, 221 | 1,195 |
| `quic-chain`, the same | 124, 130 | 1,045 |
| Their failures, within the first virtual second | 1, 2 | 5, 25 |

## Why the slow runs were slow

**The machine decides.** A machine's mean follows its steal time, with correlations of 0.76 and 0.88 over the ten. Every shard waits for a paused vCPU, so a few percent cost far more than their share.

| Machines | Steal time | Mean of `video-fanout` (s) | Mean of `quic-chain` (s) |
| --- | --- | --- | --- |
| The two quietest | 0.1 to 0.6% | 45, 48 | 50, 47 |
| The three with most | 1.6 to 7.2% | 66, 74, 97 | 80, 80, 72 |

Steal time is not all: one machine with 0.5% had a mean of 67 s. So the 60 s hold for these two programs on quiet machines only.

**A wrong guess** was that the comparison with one shard costs its 1% of the core-hours. It takes one core for four times as long, and the worker can start no sharded seed beside it. Each idled seven cores for
four minutes; the machines that had one were 9 to 13% idle, and the others 1 to 4%.

## Open work

- Give all pending comparisons with one shard to the same worker, or let a sharded seed run beside one.
- A worker with steal time could leave sharded seeds to others.
