# The baseline: full-size relay-chain before any speed work

Tag `baseline` is commit `0be2a9e`. The example's code and load are frozen from there on.

## Figures

Machine: a shared 32-vCPU AMD EPYC VM (family 26, 1 MiB L2 per core, 32 MiB L3, 125 GiB), Linux 7.3, Rust 1.95.

```sh
cd examples/relay-chain
cargo relaysim run --seeds 0..64 --parameter size=full --parameter bug=true --message-format json   # 32 jobs
```

Times and counts cover passing seeds, because a failure ends its run early. With 64 seeds, p99 is the maximum.

| | `bd75c1b` | `baseline` |
| --- | --- | --- |
| Other load | Light: the campaign averaged 27 cores | Heavy: it averaged 18 cores, load average 31-53 |
| Passed, failed | 57, 7 | 60, 4 |
| Wall time per run: mean | **141.6 s** | 248.0 s |
| Minimum, p99 | 120.1 s, **168.0 s** | 151.7 s, 266.6 s |
| Per delivery | 2.41 us | 4.23 us |
| Peak resident memory of one process (`time -v`) | 177 MiB | 177 MiB |
| Deliveries per run | 5.88e7 | 5.87e7 |
| Timers armed | 7.72e7 | 7.70e7 |
| Polls; trace events | 1.23e8; 2.76e8 | 1.23e8; 2.76e8 |

Use the left column as the reference. The core, facade, guard and harness are identical in both commits, and the example
differs in one constant of the planted bug, so the right column measures the load. To claim a gain, time the tag and the
candidate alternately. A single run on an idle machine was not measured.

The 60 s requirement is missed by 2.8x at p99.

A small seed (about 1.1e5 deliveries) took 0.12-0.20 s. Ten times the hosts and sessions, for 40 virtual seconds, passed
in 208 s with 3.7e7 deliveries and 1.43 GiB (one run, under the heavy load).

## Choosing the workload's structure

Waste in the example could never be removed later, and tuning it to the simulator would hide what users pay. Two designs
were built. Each was timed once under `perf`, at full size for 60 virtual seconds (5.73e6 deliveries, load average 13-16).

| Design | Wall time | Per delivery |
| --- | --- | --- |
| `0926391`: a channel and an idle timer per connection; a future and a oneshot channel per frame, in a `FuturesUnordered` | 27.4 s | 4.8 us |
| **`bd75c1b`**: one channel per session and host; a retransmit task per frame, which the acknowledgement aborts | 12.5 s | 2.2 us |

The second is simpler and equally ordinary, and it was chosen before the freeze. It keeps SipHash, bounded tokio channels
and an allocation per datagram.

The profile is flat, and led by the application's per-session state: the connection lookup in `deliver_event` 10.8%, mpsc
`push` 8.1%, the channel's semaphore 6.1%, `send_frame` 5.5%, mpsc `pop` 5.2%. No core function exceeds 3.4%. That suggests
cache misses in memory that the executor does not own; hardware counters were not read.
