# Freeing the memory of a dead process

The scan described here broke replay, and was deleted: see [that bug](bug-dead-memory-scan.md).

## Problem

A kill drops a process's futures. It runs no destructor of its statics or blocked stacks, and cannot find its leaks. A host
with an 8 MiB cache in a static, or a buffer in `main`, therefore failed with `memory_limit` before its 300th restart.

## Options

| Option | Verdict |
| --- | --- |
| One heap per process, unmapped at its death | A value that it put in the test's `Rc` or channel would dangle, and hosts would not share warm free lists |
| Stop counting the dead process's bytes, and free nothing | Real memory grows without bound, and so can a shared `Vec` |
| Free whatever is unreachable | It also frees a live host's leaks, which hides a real bug |
| Record each block's owner, and free the unreachable blocks of dead owners | Chosen, and the only one built |

The owner is a 16-bit entry per 32 bytes of heap, written by each allocation. The scan is conservative, because the types are
unknown. It runs only when the heap would otherwise grow, and only if dead owners hold 16 MiB and a quarter of the heap, or
1/64 of the limit when that is reached. A run whose hosts leak little never scans.

Collecting at the kill would have been simpler, since no stack is in mid-call. But nothing cheap tells whether a kill has
left garbage, and 5,000 finishing clients cannot each pay for a scan.

## Results

Nine kinds of holder were run with a limit of 32 MiB: a static, small blocks, a thread-local, `Box::leak`, an `Rc` cycle,
`mmap`, and a buffer in `main`, in a blocking call and in a blocked poll.

| Hosts, restarts each, bytes held | Peak resident memory | Without reclamation |
| --- | --- | --- |
| 3, 1,000, 128 KiB | 22 to 36 MiB | 375 MiB |
| 8, 1,000, 1,000 KiB (first six holders) | 50 to 51 MiB | 7.6 GiB |

The owner entry is not free. Full-size `relay-chain` for 60 virtual seconds ran beside its predecessor 21 times on a heavily
loaded machine: the median ratio of CPU time was 1.047, and the ranges were 3.4 to 6.0 s and 3.5 to 6.6 s. The hash was equal.
The probable cause is one more cache line per allocation. Packets need no owner, so a pool for them would save a part; that was not tried.

## What went wrong

The work was in stale pointers, which a conservative scan takes for real ones. A successor runs the same code at the same
stack depth and gets the same free blocks, so it inherits its predecessor's pointers as padding.

- A pooled stack kept the pointers of the `main` that had used it. A kill now clears free blocks and unused stack memory.
- The side heap was at first no root. The fault schedule is a side-heap `Vec` that can hold run-heap strings, so it must be.
  That made the table of mappings a root of every mapping; it, the prefetcher and the scan itself now have an owner that is skipped.
- An abandoned stack's parent link points to the stack that its successor gets. In one build, one stale pointer to the first
  stack thus kept all 246. The link is no longer scanned.
- The options of a built runtime outlive its process, and had an `Option<usize>`. The unused word of `None` held an address in
  the stack of `main`, so each restart kept one stack. Printing each edge that the scan follows found it.
- The run queue of a dead process kept its buffer, and with it a 64 KiB chunk. With the small-block holder, a block of 224 KiB
  no longer fitted in 32 MiB after about 2,000 restarts. The buffer is now freed.
- Single stale pointers remain. With 20 of 32 MiB held by each incarnation, all nine holders passed in the optimized build,
  eight in the quick one and two at opt-level 0. The retention did not accumulate.

## The scan must not decide a verdict

Such a stale pointer was a phantom `memory_limit`. Counting live bytes in each allocation would be exact, and would slow every
run. They are instead summed from the owner table when the heap is full after a collection. If they and the request fit in the
limit, the heap grows beyond it. Real memory stays bounded by a second limit on what dead owners retain, which is `unsupported`
because the scan cannot say whether a pointer is stale. All nine holders now run with 20 of 32 MiB in the repository's test.
The price is that live memory is next checked when the extended heap is full, so a peak slightly over the limit can pass.
