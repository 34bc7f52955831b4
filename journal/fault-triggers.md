# Triggers, and a saved schedule with the same hash

## Problem

A burst should affect a path that carries traffic, and a triggered burst the host that reached the marker. Neither is
known during set-up. A saved schedule must still give the same hash, and stay valid when any table is deleted.

## Options

| Option | Outcome |
| --- | --- |
| Draw both hosts during set-up | Measured: 1.1 to 2.6 times fewer failures with 12 hosts (fault-profile.md) |
| Placeholders such as `$peer` in the schedule | Not built. The type is drawn before the host is known, so a restart can select a client, and the file does not say what happened |
| Find the peer in the trace's ring buffer | Not built. The ring has 1,024 events, so in a large run the packet is often gone |
| Draw a burst's faults when it starts, and append them to the schedule | Chosen. It costs one branch per packet, and two stores in a run with a profile |

## What the same hash requires

- The injector allocates only on the side heap. A trigger stops the executor with a flag: an entry in its queue of
  deferred calls would allocate on the run's heap.
- A burst's first fault has no offset, so both runs visit the same ticks and stop after the same poll.
- The summary expands the bursts that never started. They count as unfired, and the saved schedule has the same
  pending faults and log triggers as the run.

Tests compare whole summaries for 100 seeds, and hashes under the guard with heap addresses in the payloads.

## Deadlines

Shrinking removes faults, which can delay a marker. Its fault could then start in the quiet period, and fail a recovery
check for a reason that the profile excludes. Each generated trigger therefore has a `trigger_deadline`.
