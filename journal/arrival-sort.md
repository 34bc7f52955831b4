# The cost of host independence in the network

## Problem

[Two mechanisms](network-host-independence.md) make a host's packets independent of the other hosts of its executor. In `media`, which has 1,000 packets per tick, they took a quarter of the time:

| Mechanism | Share | Cause |
| --- | --- | --- |
| The sort of a tick's arrivals | 14% | About 20 packets share a moment, so the insertion sort made 5 moves per packet, each behind an unpredictable branch |
| The counter of each direction | 12%; 1.5% of `relay-chain` | The table had 16 bytes per entry, a load of at most 1/8, and the size of the run's busiest tick. `a & b` had also compiled to a branch on whether the direction is new |

## The sort

| Option | Assessment |
| --- | --- |
| Rank arrivals as turns are ranked, so that they are already sorted | Not built. A turn's rank contains the line of a spawn site, so an edit would reorder packets. The rank of a postponed turn also depends on other hosts |
| Rank turns as arrivals are ranked | Not built. It gives up the [grouping of turns](turn-order.md), which gains more on large programs than the sort costs there |
| Sort only the packets that share a destination and a moment | Not built. Gateways and queues relate destinations, and the destination is in the cold header |
| **One counting pass by the high bits of the rank, within each moment, before the insertion sort** | Chosen. It has no data-dependent branch, and is skipped below 3 packets per moment. The sort is now 4.6% |

## The counters

| Option | Assessment |
| --- | --- |
| A counter per destination, stamped with the source, and a table for evicted ones | Not built. TCP's acknowledgments interleave the sources, so they would use both |
| **8 bytes per entry, a load of 1/4, and a length for the recent ticks; cleared at each tick** | Chosen. Clearing also brings the table into the cache. It is now 1.7% |

Neither change alters a trace hash.
