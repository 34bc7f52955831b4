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

## Keeping similar tasks together

Sorting each wave had cost what it gained. But if only the first wave is sorted and the later ones are not shuffled, they inherit
its order at no cost. Median change in time over 20 machines, against shuffled waves:

| Option | `relay-chain` | Order within a wave |
| --- | --- | --- |
| Sort the first wave by site | 0% | Later waves are uniform |
| Do not shuffle later waves | -1% | A woken task never overtakes another |
| Both | -5.5% | The same |
| Sort the first wave into 64 groups of adjacent hosts, and shuffle each wave within its groups (1dab677) | -2%; 256 groups were no better | Uniform per host |
| **Both, with sites in seeded order, the tasks that one poll woke shuffled, and each wave reversed with probability 1/2** | -2 to -4%, from separate rounds | Uniform for any two tasks, and per site or waking poll |
| That, and aborts apart from polls | 1% slower than without | |
| That, but shuffling after the poll instead of in each wake | 0.7% slower | |

The chosen design stayed about 3% slower than the prototype of the third row. Removing the seeded site order gained 0.4%, and
removing the reversal and the shuffle gained nothing, so the cause was not found.

The first version drew the sites' order with a multiply-shift hash. A test showed a pair of tasks in one order 52.3% of the time:
consecutive sites hash to an arithmetic progression, so some are last more often. Each site now has its own random byte.

## What it costs in races

A task runs between two tasks of another site, or of another waking poll, mainly in a free instant. A woken task overtakes a task of the earlier wave only in a free instant: every
instant that starts with at most 8 runnable tasks, and one in 16 of the others. In a busy run, such a race is therefore about
16 times rarer per opportunity than before. A full-size run still has about 37,000 free instants, and a small test has almost no
others. Choosing per instant, not per batch, lets a race of several steps complete.

A unit test runs 50 tasks that each wake one, and checks that a woken task can run at once, can overtake another first-wave task,
and that two woken tasks run in either order.
