# Running tasks in waves

## Problem

Any runnable task must be able to run next, but only a task that is known several polls in advance can be prefetched. Before,
that covered the tasks that a tick's events woke. The 70% that other tasks woke were drawn at each step, and relied on flow
prediction alone (working-set-prefetch.md). An aborted task and a task behind a second channel had nothing.

## Options

Full-size `relay-chain`. The variants of a row were interleaved on one core, on each of two or more machines.

| Option | Result |
| --- | --- |
| Every woken task can be drawn at once | 1,034 and 1,074 ns per delivery |
| **Woken tasks join the end of the queue**, and are prefetched 8 polls ahead | 889 and 924: 14% less |
| Draw each from the whole queue, which mixes the waves | 2-3% slower |
| Prefetch in batches of 4, 8 or 16 tasks; 2 to 7 polls ahead | Equal within 2%. 8 is kept, so that most steps need no draw |
| Sort each wave by spawn site, for the branch predictor | 0.5-1% faster, at 25 instructions per poll. Removed |
| Free order in 1 of 16 batches (4fcc5a1) | 2.4% slower than almost never |
| **Free order in 1 of 16 instants** | About 2% faster than by batch on `relay-chain`. `nightly` and `video` were 2-4% slower in the same commit |

Sorting was expected to gain 3% or more. Waves already group similar code: first the sockets' readers, then the sessions,
then what those spawn.

## What it costs in races

Within a wave, every order is equally likely. A woken task overtakes a task of the earlier wave only in a free instant: every
instant that starts with at most 8 runnable tasks, and one in 16 of the others. In a busy run, such a race is therefore about
16 times rarer per opportunity than before. A full-size run still has about 37,000 free instants, and a small test has almost no
others. Choosing per instant, not per batch, lets a race of several steps complete.

A unit test runs 50 tasks that each wake one, and checks that a woken task can run at once, can overtake another first-wave task,
and that two woken tasks run in either order.
