# The strength of the trace hash

Records have since moved to [hash chains](hash-chains.md). The rest applies to payloads.

## Problem

The trace hash has 128 bits, but blocks of records and long payloads were first reduced, per 64-bit lane, to a plain sum
and one NH sum of 32-bit products. A divergence that keeps the plain sum, such as two values that change places, was
missed with a probability of up to 2^-32. A TCP payload's hash also depended on where the send buffer's ring wrapped,
so another growth policy of `VecDeque` would have changed trace hashes.

## Options

| Option | Assessment |
| --- | --- |
| XXH3-128 over each block | Not built. Above 240 bytes it is the same construction |
| AES rounds or carry-less multiplication | Not built. Each needs a bit-exact fallback for older CPUs, which would be many times slower |
| NH under independent keys, as in UMAC: four for records, two for payloads | Chosen. The bound is 2^-32 per key for inputs that do not depend on the keys, and the vector code stays |
| 128 bits per payload | Not built. A record has no room, and short payloads would be hashed twice. A divergence is missed only if every differing payload collides and no other event differs, so the manual now states 64 bits |

The two parts of a wrapped payload are now copied first and hashed as one.

## Cost

One connection echoes messages in process, with LTO. Instructions are from callgrind, which runs the AVX2 code. Times are
user seconds with AVX-512, the minimum and median of 9 alternating runs at a load average of 90.

| Messages | Instructions per round trip, before | After | Time before | After |
| --- | --- | --- | --- | --- |
| UDP, 100 bytes | 5,531 | 5,618 | 0.390, 0.504 | 0.385, 0.586 |
| UDP, 1,200 bytes | 6,774 | 7,113 | 0.658, 0.846 | 0.594, 0.876 |
| TCP, 200 bytes | 8,623 | 8,697 | 0.351, 0.556 | 0.345, 0.551 |
| TCP, 16 KiB | 51,835 | 55,492 | 0.349, 0.516 | 0.369, 0.549 |

Only the last row's 6% shows in both the minimum and the median.
