# The order of turns, and the caches

## Problem

One delivery of a profile-guided `relay-chain` has 4,660 instructions, apart from heap scans. In callgrind's model of an AMD family 25 core, it misses
the instruction cache 75 times, the L1 data cache 78 times, a 64-entry TLB 44 times, and a 2,048-entry TLB 7 times. The model ignores prefetches. The hot
code has 140 KB, and processes took turns in uniform order, so most turns started with code that the previous one had not run.

## Options

Switches in one executable without [edge guards](edge-guards.md). The variants took turns of 50 ms on one core of a busy machine (model 17).
Cells are speeds against the uniform order: `relay-chain` with `--pgo` for 80 virtual seconds in 3 rounds, and `voice-rooms` with `--release` for 40 s in 2.

| Option | `relay-chain` | `voice-rooms` |
| --- | --- | --- |
| **Sort a batch's turns by the spawn site of their first task** | 1.03 | 1.02 |
| That, and a turn ends before an aborted task, which then loads while other processes run | 1.01 | |
| That, and also before a woken task of another site: all readers run, and then all sessions | 0.91 | 0.96 |
| The last, and no wake reads its slot at once | | 0.97 |

The third row was expected to win. It gives each woken task an exact prefetch with a long lead, and runs each piece of code many times in a row. Each process
also keeps its own order of tasks. But it doubles the switches, and a host's socket, tables and message leave the L1 cache between its polls. That costs more.

On model 1, with every core busy, the sort gave 1.00 (0.96-1.04) and 1.02 (0.97-1.03), which is within the noise.

## What a run can observe

The order of two processes in an instant shows only through state that they share, and in which of two failures is reported. The groups have a seeded order in each
instant, so either of two processes is still first with equal probability. A process of another group could never be between two of one group, so one instant
in eight is not grouped, and neither is a run with fewer than 64 hosts. The key is the line of the site, because its index depends on the other hosts of a shard.
