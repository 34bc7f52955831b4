# The planted bug in relay-chain

The example needs a realistic bug that appears only when packet loss, a restart on the same address and a reconnect
overlap. At least 1% of small seeds must fail, yet most full-size seeds must pass, at 500 times the traffic.

## The bug

A subscriber chooses each connection's ID. A correct relay counts from a random 64-bit value. With `bug=true` it counts
from 0 and ignores subscriptions for its first 2 s, much like TCP's quiet time. The argument is that every stale
publisher sends a frame within that period, is answered with `Unsubscribe`, and closes.

1. A relay **restarts**. Its upstream peer still holds connection 3, for session A.
2. **Loss** takes every frame of that connection, or its `Unsubscribe`, during the quiet period.
3. Session B **reconnects** through the relay and gets ID 3. The peer treats the subscription as a duplicate and accepts
   it again. B's client receives A's frames.

Step 2 needs several consecutive losses, so the failure rate follows the number of overlapping faults more than the
traffic. That also gives shrinking a pair of faults to find.

Rejected without being built: a stale frame that is reordered behind the new `Accept`, because it depends on one link
draw and would hardly survive a changed schedule; and an entry leaked by a failed handshake, because it needs no restart.

## Results

Failures in small seeds 0..2000. All are the cross-session check.

| Parameters | Quiet period 1.5 s (`bd75c1b`) | **2 s (`baseline`)** |
| --- | --- | --- |
| `bug=true` | 187 | 72 |
| `bug=false` | 0 | 0 |
| `bug=true loss=false` | **12** | 0 |
| `bug=true restart_count=0` | 0 | 0 |
| `bug=true reconnect=false` | 0 | 0 |
| `bug=true size=full`, seeds 0..64 | 7 | 4 (seeds 1, 42, 60, 61) |

`loss=false` also removes isolations, which are total loss. `restart_count=0` keeps them, so connections still fail.
`reconnect=false` exempts ended sessions from the recovery check only.

Each full-size failure replayed with an equal hash from a moved directory, after its source and `target/` were deleted.
The hashes of 200 small seeds were equal with `--jobs 1`, with `--jobs 32`, and beside 32 busy loops.

To make the bug rarer, lower `restart_count` or `loss_burst_count`. The rate should be roughly proportional to each; that
was not measured.

## Tuning and wrong guesses

| Change | Small seeds that fail |
| --- | --- |
| First design, 30% loss bursts, on a throwaway mock network | 3 of 1,000 |
| 50% bursts, on the simulator | 10 of 500 |
| 4 restarts and 3 bursts instead of 3 and 2, together with the second design (baseline.md) | 187 of 2,000 |
| Quiet period of 2 s | 72 of 2,000 |
| 70% bursts (not kept: the gain is within noise) | 83 of 2,000 |

1.5 s seemed enough for one frame per second, but 12 lossless seeds failed. The cause, found by reading the code: a
retransmit task checks only that its connection's key exists, and sleeps for up to 1 s. After an `Unsubscribe` up to 0.8 s
into the quiet period, it can wake at 1.8 s and find the key reused. 2 s covers that.

## Every check can fail

Each mutation of the correct code failed 10 of 10 small seeds.

| Mutation | Message |
| --- | --- |
| Ignore the replay window | `received frame 0 twice` |
| Multiply the backoff by 400 | `did not recover: 0 frames in the last 15s` |
| Zero one payload byte | `received frame 20 with a corrupt payload` |
