# The speed of QUIC

## Problem

The target was 2x real tokio with a paused clock (turmoil-net) on ordinary quinn code. The `quic` workload was committed
before relaysim was timed on it (d6b5d8e). The first measurement was 111 µs per frame against 60: relaysim took almost
**twice as long**. It is now 1.1x as fast, so **it misses the target**.

Variants ran at once on one core of a 32-core EPYC VM at a load average of 40-120. Figures are CPU µs per frame, one per
round. Unless stated, they include the handshakes. Compare only within a column.

One wrong guess came before the commit. The 2,020 handshakes took 8 s on the peer, mostly in P-384, so the certificate
was set to P-256. They still take 6-8 s on both backends, because P-384 is rustls's default key exchange with ring. That
default was left alone, and the harness subtracts the cost.

## The CPU features that a run sees

`cpuid` reported only SSE2, so ring used its portable AES and GHASH. One executable, with only the guard's answer
patched, one round, handshakes subtracted. All trace hashes were equal:

| `cpuid` reports | µs per frame |
| --- | --- |
| SSE2 | 110.7 |
| Also SSE up to 4.2 | 82.6 |
| Also AES-NI and `pclmulqdq` | 54.2 |
| Also AVX2, BMI2 and `movbe` | 53.8 |
| Also ADX, SHA and VAES | 53.3 |

| Option | Assessment |
| --- | --- |
| Show the real CPU to ring and aws-lc | Not built. It gains 1% more, and a hash would depend on the machine as soon as a library allocated or chose a cipher by feature. |
| Compile every build with `+aes,+pclmulqdq` | Not built. A failure with TLS would no longer replay on a CPU without them. |
| **Always report them, and emulate them on `SIGILL`** | Chosen. They are seven instructions; AVX2 would be hundreds. |

The cost falls on old CPUs. The echo of `quinn-mtu-panic/fixed` has the same hashes natively and under qemu-user, where it
takes 0.7-0.9 s as Haswell and 9-11 s as Nehalem. ring uses AES-NI only together with SSSE3, which is not emulated. On
`qemu64` the attempt therefore ends with a message and no verdict, where it used to run.

## Each change by itself

Run length 6, of which the handshakes are about 25 µs per frame:

| Change | Without | With | Own gain | Kept |
| --- | --- | --- | --- | --- |
| AES-NI | 127.1, 138.3, 136.0 | 73.0, 78.6, 80.5 | 41-43% | Yes |
| Descriptors in hash tables instead of B-trees, and `IP_PKTINFO` as a flag | 73.0, 78.6, 80.5 | 70.8, 76.4, 78.8 | 2-3% | Yes |
| Segmentation offload in `sendmsg` | 70.8, 76.4, 78.8 | 71.0, 76.6, 79.5 | None; 25 MiB more memory | No |
| `recvmmsg` fills its whole batch | 70.8, 76.4, 78.8 | 70.8, 76.1, 78.7 | None | No |

Batching was expected to matter, as it does in production. It saves system calls, and the facade has none. The std
clocks were another wrong suspect: quinn reads tokio's clock. The peer's adapter accepts ten segments per send. Its
allocator is mimalloc: 60 against 99 µs with glibc's, in one round without the handshakes.

## What stands in the way

Shares of the profile at run length 6, less that at length 0, by symbol:

| Code | turmoil-net | relaysim |
| --- | --- | --- |
| quinn, tokio's channels and the workload | 55% | 62% |
| ring and rustls | 14% | 15% |
| `memcpy` and `memset` | 4% | 3% |
| Executor, timers, sockets, network and allocator | 25% | 18%, with quinn-udp and hashing |
| Kernel and other | 3% | 2% |

72% of the peer's time is code that both backends run, so **a simulator that cost nothing would reach 1.4x**. 2x needs
quinn itself to run faster. Its hottest lines are first loads of per-connection state: the lock, the keys, the event
channel. 4,040 connection objects take turns in a process of 290 MiB, and no line of quinn has more than 2%.

The [working set](working-set-prefetch.md) of a connection's task lacks that state. quinn spawns a boxed future that
points to one large `Arc`, which the scan takes for an array and samples at two lines. A prototype kept a second list
for such a task, with 96 lines of that object and the blocks that it points to, and scanned sooner. It ran at length 4,
with X25519 to shorten the handshakes:

| Prefetched | When | µs per frame |
| --- | --- | --- |
| Nothing more | | 65.0, 75.2, 66.8 |
| The object | 8 polls ahead | 62.6, 73.4, 64.0 |
| Also its targets | 8 polls ahead | 62.3, 72.9, 63.1 |
| The same, without lines of zeros | At the poll | 60.1, 71.4, 61.1 |
| Two levels of targets, up to 400 lines | At the poll | 61.6, 72.2, 61.8 |
| The same, with loads instead of prefetches | At the poll | 68.2, 76.6, 67.9 |

A factor of two had been expected, and the best variant gained 5-9%. A scan cannot tell which lines a poll will read, and
issuing 400 prefetches became 14% of the profile. The prototype assumed the object's size, and was not kept. An exact
record of the lines that a task touches is untried.

## Result

| Without the handshakes | relaysim | turmoil-net | Ratio |
| --- | --- | --- | --- |
| Default build | 61.0, 52.4, 42.8, 68.2, 67.1, 71.7 | 66.6, 58.0, 49.0, 78.0, 76.5, 80.7 | 1.09-1.14x |
| `--pgo`, which the peer lacks | 61.7, 61.4, 67.0 | 78.0, 76.5, 80.7 | 1.20-1.26x |

`cargo xtask bench-peers` gave 48.7 (38.6-61.0) against 53.5 (43.7-85.7), at a load average of 75-190.
