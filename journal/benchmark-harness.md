# Timing five simulators alike

## Problem

The prototype harness read the TSC at the start and end of a steady-state window inside the run. The guard makes that
fatal, and relaysim must be measured with the guard armed. Backends also differ in speed by over 100x, so no single run
length suits all of them.

## Options

| Option | Result |
| --- | --- |
| A benchmark-only clock read inside the run | Not built: no switch may let real time in, and it would not be the build that users get. |
| Wall time of the process divided by operations | Charges set-up to the operations, most of all for short runs. `timers` on relaysim would be 38 ns instead of 16, because arming the 1,000,000 background timers takes 0.67 of 1.14 s. `nightly` on turmoil would be 152,000 ns; the prototype's window gave 71,400. |
| **Subtract a run of length 0** (chosen) | Removes what the prototype's window excluded. `nightly` on turmoil gives 79,800 ns, and `timers` on turmoil 146 ns against the prototype's 151. |

Subtraction amplifies noise when the fixed cost dominates. At `--run-length 2` and a load average of 56, `timers` on
turmoil-net gave -62, 178 and 174 ns. So the default lengths are longer, a median of zero or less is an error, and both
raw wall times are printed. `nightly` on turmoil still suffers (35 s fixed of 49 s; range 12,161-108,887 ns), because a
longer run of it costs minutes.

The subtraction also hides a real cost. relaysim's fixed 0.67 s on `timers` compares with 0.15 s on tokio: arming a
million new timers is slower there, although replacing one is 9x faster. The cause was not profiled.

## Is the load unchanged?

Datagrams received, prototype harness against this one:

| Workload, run length | turmoil-net | bach | madsim |
| --- | --- | --- | --- |
| `nightly`, 1 | 320,984, both | 320,983, both | 321,036; 321,001 |
| `media`, 1 | 1,414,949, both | 1,414,828, both | 1,415,224; 1,415,476 |
| `idle`, 20 | 4,049, both | 4,049, both | 4,048, both |

turmoil received 439,483 in both on `media` at length 0. madsim draws from its one random stream at every poll, so
removing the two sleeps that marked the window shifts its loss draws.

## The peers' allocator

Wall seconds, median (range) of 3 alternating runs, at a load average of 20-28. These are the pairs whose ranges do not
overlap, and the one other pair whose default changed:

| Peer, workload, run length | glibc | mimalloc |
| --- | --- | --- |
| turmoil-net, `nightly`, 6 | 3.01 (2.75-3.06) | **2.21** (2.17-2.37) |
| turmoil-net, `restart`, 8 | 2.76 (2.67-3.10) | **2.39** (1.87-2.45) |
| bach, `nightly`, 1 | **2.50** (2.09-3.00) | 4.01 (3.74-4.66) |
| bach, `timers`, 2 | 2.42 (2.02-2.42) | **1.43** (1.43-1.83) |
| madsim, `tcp`, 60 | 0.94 (0.92-0.94) | **0.86** (0.77-0.89) |
| madsim, `nightly`, 1 | 2.82 (2.40-3.06) | **2.09** (1.91-2.61) |

The first guess, one allocator per peer, was wrong for bach, so the choice is per workload. The other 18 measured pairs
showed no clear difference. `nightly` and `idle` on turmoil were not compared.

## One workload source

Each adapter compiles the same files as modules and supplies a `backend` module. A trait over timers, sockets and
spawning was the alternative; it was not built, because the application workloads would no longer read like tokio code.
The peers have their own workspace, so their LTO profile, `--cfg madsim` and tokio features cannot reach relaysim's build.

## First figures

The first working build, 3 rounds at a load average of 13-35, in ns per operation:

| Workload | relaysim | Fastest peer | Ratio |
| --- | --- | --- | --- |
| `nightly` | 697 (651-760) | turmoil-net 1,614 (1,567-1,797) | 2.3x |
| `media` | 308 (288-506) | turmoil-net 713 (667-1,002) | 2.3x |
| `timers` | 16 (15-29) | turmoil 146 (141-171) | 9x |
| `idle` | 287 (259-361) | madsim 1,720 (1,688-1,745) | 6.0x |
| `video` | 1,465 (1,260-2,385) | turmoil-net 4,000 (3,539-4,297) | 2.7x |
| `sockets` | 2,221 (1,979-2,361) | turmoil-net 6,944 (6,579-7,340) | 3.1x |
| `restart` | 1,307 (1,161-1,743) | turmoil-net 2,731 (2,665-3,568) | 2.1x |

A 20-second `nightly` run predicts the full one: 600 virtual seconds cost 727 ns per delivery, 96.6 s in all (one run).
