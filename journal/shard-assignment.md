# Which shard runs which host

## Problem

Hosts were assigned round-robin, in the order in which the test adds them. With Zipf loads, that puts the busiest edge, origin and server on one
shard: in `relay-chain`, shard 0 had 25% of the events instead of 12.5%, and all others waited for it. A forked shard cannot hand over a
host, so the assignment must be made before the run. It must not depend on measured time, and must be equal for a generator and its
saved schedule, because addresses and generated faults depend on it.

## Where the loads come from

| Option | Verdict |
| --- | --- |
| One training run per campaign | It costs a seed nothing, but misses a hot host that the seed selects, and every worker and resumed command must agree on it |
| The run itself, restarted with a better assignment after its first events | A short run would never be repeated. But the generator reacts in the order of shards, so the saved schedule has other first events than the attempt that was measured, and would get another assignment |
| A probe inside the run's process, between set-up and the real fork | It saves one set-up. A replay must either repeat it, so that a hang in the probe makes the replay depend on load, or skip it, and then has other bytes on its stack than the first execution |
| **A probe as a separate execution, without faults** | The runner adds its result to the spec. The first execution and every replay then get identical requests, and `shrink` keeps the assignment while it removes faults |

An earlier entry rejected a probe on paper, because it cannot know the length of the run. The timeout bounds that length, and a limit on
events bounds the loss where the timeout is loose. The probe ends after 1/64 of the timeout or a million events. That is little: 0.95 s of the
benchmark programs' 5 s ramp, with 66,000 to 157,000 events, gave every shard 11 to 14% of a 60 s run's events. A probe takes 0.2 to 0.6 s with 200 hosts,
of which about 0.15 s is set-up, forks and exits, and 1.3 s with 12,000 hosts at a limit of two million events. It does double a small run, which gains nothing from shards anyway.

The load of a host is its number of trace events, counted from each finished block of 128 records. One-shard runs pay one branch per block.
Groups of hosts go to the least loaded shard, busiest first. Hosts without traffic are assigned round-robin instead: otherwise all viewers that
join after the probe would fill the same gap.

## By load, and by traffic

A variant also counted the deliveries between each pair of hosts, and put a host on the shard with which it had most traffic, if that had room.
Single runs of 60 or 120 virtual seconds, on 8 cores of a busy machine, before the changes of [the next entry](shard-waiting.md):

| Seconds, and the share of packets that cross shards | In order | By load | Traffic decides for all hosts | For hosts under 3% of a shard's load |
| --- | --- | --- | --- | --- |
| `relay-chain` | 4.78 | 3.40, 91% | 3.37, 88% | 3.34, 88% |
| with `all_faults` | 4.70 | 3.94, 91% | 4.26, 86% | 3.82, 87% |
| `tcp-proxy` | 3.25 | 1.63, 90% | 1.69, 66% | 1.72, 78% |
| `video-fanout` | 6.55 | 6.08 | 6.58 | 5.58 |
| `quic-chain` | 3.81 | 3.69, 88% | 3.74, 73% | 4.05, 81% |
| `signalling` | 3.12 | 2.80, 89% | 2.88, 72% | 2.72, 80% |
| 12,000 viewers with access links | 4.46 | 4.39, 88% | 4.71, 63% | 4.54, 51% |
| 12,000 in production style | 5.86 | 5.54, 88% | 6.18, 64% | 5.85, 51% |

Three alternating runs each on an idle machine, with those changes. The last row is the variant of the commit "Add variants of the shards' assignment and prefetching".

| Seconds | `relay-chain` | `tcp-proxy` | `video-fanout` | 12,000 viewers |
| --- | --- | --- | --- | --- |
| In order | 3.04, 3.17, 3.88 | 2.31, 2.37, 2.48 | 3.64, 4.22, 4.40 | 2.99, 3.03, 3.57 |
| By load | 2.61, 2.69, 3.30 | 2.11, 2.38, 2.41 | 4.13, 4.20, 4.44 | 3.21, 3.25, 3.45 |
| By load, and by traffic for light hosts | 2.38, 2.53, 2.75 | 2.18, 2.33, 2.40 | 3.84, 3.87, 4.91 | 3.10, 3.52, 3.60 |

So the factor of 2 for `tcp-proxy` above was noise. **Load saves 15 to 30% where the order is bad, and nothing measurable where the busiest shard had at most 18% of the events.**
There the probe is a pure loss. With the run's own set-up it takes 2 to 7% of the full-size benchmark programs, about 12% of the relay systems, and 10 to 17% with 12,000 hosts.
It is the default because a bad order can put every busy host on one shard.

Traffic does not pay. It saves 3 or 4 points of exchanging at best, and loses them again: an event of a viewer does not cost as much as one of a
relay, so shards with equal event counts are equally busy only if each has the same mix of roles. With 12,000 viewers the shards were busy for 65 to 74%
of the time by load, and for 43 to 78% by traffic.

## Short links

Hosts with links under 1 ms can share a shard, or all shards can use the short lookahead. 200 hosts with links of 100 to 500 µs, and about 7e6 events:

| Events per lookahead | 9 | 17 | 34 | 126 |
| --- | --- | --- | --- | --- |
| Divided among 8 shards | 3.8 s | 2.5 s | 2.0 s | 0.7 s |
| All on one of 8 shards | 1.5 s | 1.5 s | 1.5 s | 1.7 s |

So a lookahead costs as much as 20 to 40 events. The probe takes the grouping with the least sum of its busiest shard's events and 32 per lookahead.

With `datacenter_links`, the origins and servers of `relay-chain` are one group with 41% of the events, so no assignment gives more than 2.4x.
Dividing that group between two shards with their own short lookahead was rejected on paper: 50 µs contain 10 of its events, which is 3 µs of work.

## Open work

- Every event counts equally. Where one role encrypts and another does not, the busy shares of 8 shards differ by about 15 points.
  With 32 shards of moq-relay they range from 23 to 93%, so a better weight could gain up to 1.8x there. Allocations or bytes per host are the next candidates.
- The probe sees only the start. A test whose hot hosts change later gets an assignment that suits its first phase.
- Which hosts share a shard now depends on the seed, so a campaign can meet the usage error for shared state at a later seed than its first.
- A campaign could keep the order for all seeds once its first probes predict no gain, but a seed's assignment would then depend on other seeds.
