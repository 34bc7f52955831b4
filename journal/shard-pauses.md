# Pauses, and the serial parts of a sharded run

## Problem

On [farm machines](shards-on-farm-machines.md), the relay systems gained 1.6x and 2.4x from 8 shards, against a target of 3x, and on one machine two other programs took over 100 s.
A lookahead of `udp-system` is about 15 µs of wall time, so whatever stops one shard for longer stops all eight.

## What the shards waited for

`perf record -e cpu-clock -c 250000` sampled every process of a full-size `udp-system` on 8 vCPUs of a busy machine (family 25, model 17), and the samples were listed by process and time.
Earlier profiles had covered only the shards.

| Cost | Time | Cause |
| --- | --- | --- |
| After the last shard had ended | 0.8 s in the supervisor, and 0.3 s in a debug build of the runner | All 8 shards sent the schedule of 17,000 faults as JSON. The supervisor translated the last events of every shard, and kept an eighth |
| The supervisor during the run | 0.35 s, in which a shard had no core | 2,400 messages, and 17 huge pages for vectors that doubled |
| Sleeping | Probably the runs of 22 and 55 s, where another took 9 s | One time slice of the supervisor, the runner or any other process made a shard sleep in its waits for 32 times as long. Waking a halted vCPU takes several rounds |
| Following the client's shard | 13% of the run | Measured below |
| Clearing huge pages | 2.7 s in the first 120 virtual seconds of `segment-cache`, and 1.3 s in `tcp-proxy`, over all shards | A page took up to 6 ms, probably because the hypervisor had to supply it. Shards cleared theirs one after the other |
| The exchange | 0.8 s per shard | The headers and then each batch were loaded one after the other |

The loads were not the problem: the shards of `signalling`, `segment-cache`, `quic-chain` and `tcp-proxy` computed for 0.86 to 1.14 times their mean.

## Variants

Seconds with 8 shards and `--release`, on an otherwise idle 32-vCPU EPYC VM (family 25, model 1), with both programs and their one-core runs side by side. The commit "Add variants of a round's prefetching
and of following" has the switches and the script. The rows are in the order of their runs, and the last ones had the machine to themselves. The seeds are 9302, 9303, 9301, 9302, 9303 and 9301, and the host was busy during the first two.

| | `udp-system` | `tcp-system` |
| --- | --- | --- |
| 7153d485 on one core | 34.2, 30.5, 11.6, 17.0, 16.2, 11.9 | 37.9, 28.7, 19.2, 19.4, 15.6, 19.7 |
| One schedule, and the new rule for sleeping | 13.6, 10.3, 6.0, 7.0, 6.9, 6.5 | 14.9, 10.9, 7.1, 7.3, 6.4, 7.4 |
| Also rarer messages, prefetches, and arenas in different TLB sets | 10.6, 9.9, 5.3, 6.7, 6.4, 6.5 | 12.7, 9.9, 6.8, 6.7, 5.0, 7.3 |
| That, and no follower waits | 9.0, 8.4, 4.8, 5.7, 6.5, 5.4 | 8.9, 8.3, 5.8, 5.6, 6.2, 6.9 |
| The third row with 4 rounds per lookahead | 9.9, 9.1, 5.3, 6.1, 6.5, 6.8 | 11.5, 9.1, 6.6, 5.9, 5.9, 7.6 |
| The third row with ordinary stores | 10.6, 5.4, 5.2, 6.0, 5.7, 6.0 | 12.5, 4.6, 6.8, 5.8, 5.5, 7.6 |
| The third row without prefetches | 11.3, 4.9, 5.2, 6.2, 5.2, 5.7 | |

The last three rows show no gain that the order of the runs does not explain. In the profile, the prefetches lowered the exchange from about 570 to 430 ms per shard, relative to the program's own code, so they stay.

## Changes

- **Sleeping needs a sustained loss.** Lost time slices fill a leaky bucket, which drains at a quarter of the wall time and holds 12 ms. A competitor still makes a shard sleep within about 50 ms.
- **The end.** Only shard 0 and a failed shard send the schedule. The supervisor translates only the events that it keeps, in the order of their ticks. A pass that is not compared with one shard has no excerpt.
- **Messages** follow the events of the whole run, so a sparse run has an eighth as many. The supervisor keeps each message's vector.
- **A round** prefetches the headers before its export, and the start of every published batch before its fence. The pages of the arenas no longer share a set of the TLB.
- **Huge pages.** A shard with under 512 KiB of populated heap left changes a shared word. Every shard that sees the change populates its next 3 to 5 MiB, so the pauses overlap.
- **A TCP burst** crosses shards as one record, and becomes one block of the receiver. Before, each segment was allocated and copied by itself on both sides.

### Predicting the end

A follower runs only the ticks that a shard with a running client has reached. The client of both relay systems sleeps for a second at a time.

| Option | Verdict |
| --- | --- |
| Prove that only its timer can wake the client | Over a dozen call sites wake a task, and a triggered fault is unknown one round earlier. One omission would be a wrong end |
| A usage error if the client returns earlier | A monitor may wake a client of its shard, which works today |
| Cut the followers' later ticks, as after a failure | [Coverage and the checks of a pass](monitors.md#one-end-for-a-pass) have no ticks |
| **Predict, and repeat the execution after a misprediction** | Chosen. A wrong guess costs time and nothing else |

The leader publishes the tick of the first timer of a client that has one task and no socket. A prediction changes only when followers wait, so it is no input of the run: it is computed on the side stack,
and `replay` runs without it. A test whose client waits for a monitor's signal under a timeout runs every seed twice.

## Not built

- **A longer lookahead.** Links under 3 ms between servers that do exchange packets would still join most of them, and a shard pair has about 150 pairs of servers, whose least latency is near 2.2 ms.
- **Shards for users only,** whose links have 5 ms. On paper it gains under a tenth, because the bursts are those of the servers.
- **Training `--pgo` with shards.** The training has one shard, so the exchange is compiled as cold code. Its share was about that of a `--release` build, though. A profile with waits would depend on timing, and so would the build ID.

## Results

All changes together, with `--pgo`, on 8 vCPUs of the busy machine, in turn. The earlier builds are those of [the first farm measurement](shards-on-farm-machines.md#times), so other commits are in the difference too.

| Seconds | Before | After |
| --- | --- | --- |
| `udp-system`; the excerpt was still written | 8.8, 6.5 | 6.2, 4.9 |
| `tcp-system`; the same | 8.5, 6.5 | 6.8, 5.5 |
| `tcp-proxy`, 200 virtual seconds | 5.0, 5.7, 5.0 | 4.2, 5.0, 4.2 |
| `segment-cache`, the same | 6.0, 10.3, 8.5 | 6.3, 13.6, 6.7 |
| `tcp-proxy`, 30 virtual seconds, beside one busy process | 2.9, 1.8, 1.9 | 1.9, 2.0, 1.8 |
| Beside eight | 9.0, 9.4, 9.6 | 6.3, 8.1, 8.5 |

**The rule for sleeping, the huge pages and the bursts were not timed by themselves,** and `segment-cache` shows no gain beyond the noise.
[On farm machines](shards-on-farm-machines.md#second-measurement), `tcp-system` now meets its target and `udp-system` does not.

Then 347 small seeds, of which 100 fail, and one full-size seed of `tcp-system` had one result with 8 shards and, with their saved schedules, with 1, 2 and 3. The 38 address-sensitive scenarios ran two
new seeds each on 4 shards. All 76 replayed on 1, 2 and 8 cores, with shards stopped at random, and with logs, and 38 did under QEMU.

### A longer probe

The viewers of moq-relay join after 1 s, and its probe ended at 0.56 s. It had seen only the set-up of the cluster, so 16 of 32 shards had all 28 edges. A probe now continues until it has 400,000 events, up to 1/16 of the timeout.
Seconds for 5,000 sessions at 2 Mbit/s and 6 virtual seconds, with 32 shards and a quick build, on two idle 32-vCPU VMs (model 1) with the same six seeds:

| | Seconds | Computing, of the least and the most busy shard of the third seed |
| --- | --- | --- |
| Before | 20.8, 15.6, 15.5, 14.8, 14.9, 15.8 | 20%, 78% |
| After | 19.9, 13.2, 13.4, 12.7, 11.8, 14.5 | 34%, 77% |

## What stands in the way

`udp-system` has about 130 events per lookahead, and a relay's fan-out or refresh is one poll that takes longer than the other shards' slack. [The model](shard-rounds.md#the-limit) allows 4.9x if rounds cost nothing.
They still take about a quarter of a shard's busy time, in many small parts, and the probe and the end take 0.3 s. On the fastest machines, where one core needs 12 s, that leaves 2.2 to 2.6x.

## Open work

- `udp-system` misses 3x. The next candidates are a reproducible training with shards, an assignment that separates hosts whose bursts coincide, and one copy of the generator's work per run instead of per shard.
- Shards with a busy process on every core are slower than one shard: `tcp-system` took 147 s beside a compilation, against 18 s. A worker could give such a run fewer shards only if the count were no input.
- A campaign could remember that a test's end was mispredicted, instead of running each of its seeds twice.
- The supervisor still merges the excerpt of a pass that it then omits.
