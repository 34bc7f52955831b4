# Do the debugging commands lead to an unknown bug?

## Problem

The commands were designed around a bug that their author knew. The trial gave a model that had read neither the
simulator nor the example a copy of relay-chain with one changed line, one bundle, the README and `docs/debugging.md`.

## What happened

| Step | Command | What it showed |
| --- | --- | --- |
| 1 | `replay` (0.2 s) | `session 89 received frame 11 twice`. The location and backtrace are in the checker, so they say nothing about the cause |
| 2 | `explain --log debug` (0.2 s) | About 90 lines over five hosts, with two restarts. One line mattered, `reconnect started session_id=89 start_sequence=11`, and it was not enough |
| 3 | `shrink` (1.9 s, 93 runs) | 1 of 8 faults remains: loss on one edge. This excluded the restarts that step 2 made prominent. The failure became session 22, frame 6 |
| 4 | `explain --log-matches 'session_id=22\b'` | A usage error: only `trace` had that option |
| 5 | `trace --host client-6 --payload-contains 0000000000000016 --log debug --log-matches 'session_id=22\b' --payloads` | Frame 6 arrives at 10.273 s and frame 5 at 10.475 s. At 12.261 s the client reconnects with `start_sequence=6` |
| 6 | Reading `src/client.rs`, the only source file opened | Line 117 sets `next_sequence` from the latest frame, not the highest |

A comparison with the original then confirmed the line. Steps 3 and 5 found it. Step 5 is the manual's recipe for
following a session. `explain` did not find it, as its documented limit predicts: it follows wakes, and the wrong value
was written two seconds before the path's reconnect. The debugger and the HTML page were not used.

This is one trial, on a small run, and an easy one in two respects: the manual's examples use this protocol, so the
session ID's encoding needed no study, and a comment on the field states the invariant that the line breaks.

## Changes

| Obstacle | Change |
| --- | --- |
| 11 of the 18 log lines in step 2 were not about session 89, mostly because one dispatcher task serves all sessions | `explain` takes `--log-matches`. It applies before the limit of 8 lines per task, so other sessions cannot displace the selected lines |
| `--payloads` printed 434 digits per frame, of which the first 66 mattered; the output needed `cut` | `--payload-bytes N` |
| The text on the limit of `explain` suggested only `trace --task` | It also points to the session recipe |

Not changed: `explain` shows no payloads, so two frames of equal length look the same there. Its backward scan stores
fixed-size records, and `trace` already shows the bytes.
