# Finding state that shards share

## Problem

Each shard is a fork, with its own copy of all memory. A prototype's test that counted leaders in an `Rc<Cell>` failed on one shard and passed
on two. The rule that prevents this must be exact, must not depend on how far a shard has run ahead, and must cost a run with one shard nothing.

Hosts can reach common memory only through what exists at the fork: the blocks and mappings of the set-up function and of constructors, and shared
statics. A later block becomes reachable for another host only by a write to one of those. So it is enough to watch them.

## Options

Only the last was built.

| Option | Drawback |
| --- | --- |
| Require `Send + Sync` | A `Mutex` has both |
| Compare the shards' memory at the end | Misses reads, and a value that is restored. A shard that has run ahead shows later writes |
| Protect the ordinary heap | Blocks of different hosts share pages, so every test conflicts. Stepping over each access costs microseconds |
| A heap per host | 3 to 14% for one shard in the prototype, and the set-up function's blocks have no host |
| Pages of its own for each such block, only with several shards | Chosen |

A shard's first read and first write of a region trap, and store their tick in a table that all shards map. A write of one shard and any access of another
conflict at the later of the two ticks. The supervisor takes the earliest conflict up to the end tick. Entries have one writer and are written once, so no
timing matters. That is necessary, because the build lowers atomic operations. A read that precedes the write is a conflict too, because only first reads are known.

The allocator already tested a flag for counting. The same flag selects this heap during set-up, so the fast path is unchanged.

## Constants

Cloning an `Arc` writes its block, so all seven benchmark programs conflicted.

| Remedy | Drawback |
| --- | --- |
| Leak the value to `&'static` | The code under test takes an `Arc` |
| Trust a declaration, and stop watching the block | A forgotten `Mutex` inside would pass silently |
| A constructor that returns an exempt `Arc` | No `Rc`, no `Bytes`, and no value that a library returns |
| Start each aligned block 16 bytes before a page boundary. `share_constant` clones the value, and exempts the first page of each block whose count rose and fell | Chosen. The value stays watched, on the second page |

The programs needed three lines in all. `Bytes` has its count in the last of three or five words, so that whole block is exempt.

**Wrong guesses.** The first rule exempted any raised word of a block of up to five words. An independent test then passed with two shards and failed with one,
twice: a handle that counts its clones beside a flag, and a declared `Weak` whose last `Arc` another shard dropped. Only a strong count, or a block that also
points to a byte buffer, is exempt now. `strong_count` of a declared value still differs between shard counts.

## Details that mattered

- **Mappings.** Alternating protections take one of the kernel's 65,530 mappings each. The boundaries are counted, and at 24,000 every region is closed again, which
  costs faults but records nothing twice. A probe with 70,000 blocks passes.
- **Allocation sites.** Every allocation of the set-up function needs a backtrace, because the conflict is known only later. A stack of a known depth whose slots hold the known
  return addresses has the known backtrace, so only the first allocation of a site unwinds.
- **Log statements.** Only a replay evaluates most arguments, so their accesses are not recorded, and their regions are closed again.
- **The simulator's blocks** are not watched: those allocated while the world is borrowed, each host's own closure, and the table of a `HostState`.

## What it found

- Stand-in signatures depended on a run-wide table: see [fast cryptography](fast-cryptography.md).
- The review for it found glibc's `rand` and `drand48`, whose state it does not watch. Each process now has its own.
- The comparison of shard counts, not the detector, found that moq-relay had another hash for each count. aws-lc's statics are shared and not watched, and its one-time test of `getrandom` drew a byte
  from the stream of the first host in each shard. Every later key and connection ID of that host differed. A breakpoint in the guard's entropy showed the extra request. Requests of one byte with
  `GRND_NONBLOCK` now have a stream of their own in each thread. A constant would hang a program that samples with them. Isolating aws-lc's statics was not tried.

## Cost

Clients that each get three blocks, use them once and return. One run each, in a quick build on a machine with a load of 140 on 32 cores.

| Clients | 1 shard | 2 shards | 8 shards |
| --- | --- | --- | --- |
| 12,000 | 0.2 s, 151 MiB | 1.3 s, 304 MiB | 1.2 s, 300 MiB |
| 100,000 | 2.7 s, 1,098 MiB | 13.0 s, 2,348 MiB | |

The difference is mostly system time, and includes the fork. It is paid once per run.

## Open

- A hot block of the set-up function has its own page, and is outside the heap that the prefetcher scans. The benchmark programs have a counter per session there. Not measured.
- glibc's locale, `strtok`, and libstdc++ stay shared within a shard, and are not watched.
- A snapshot of a sharded run would need its own copy of the table.
