# The run's allocator

## Problem

Heap addresses reach the trace through pointer-keyed maps and address-seeded hashers, so they must depend only on the
seed. Relay code allocates for each packet, and a full-size run is limited by cache misses.

## Design

One thread executes, and Rust passes the size to `dealloc`, so a small block needs no lock, header or page table:
allocation and release are a pop and a push on a free list. The classes are 16 bytes, 32 bytes and each multiple of 64
up to 4,096. Classes of 48 or 96 bytes would save memory, but their blocks can straddle one more cache line than their
size needs; that trade-off was not measured. Small blocks never change class. `talc` serves the rest and coalesces.

The heap is mapped on demand. Its first MiB uses small pages, so a trivial run clears no huge page; later extensions get
`MADV_HUGEPAGE`. The limit counts address space, which is reproducible, and not resident memory, which is not. A refused
`mmap` ends the attempt without a verdict.

A second heap serves start-up, logs and trace capture. Constructors use the run heap, because what glibc allocates before
them depends on the executable's path.

## Measurements

CPU nanoseconds per allocation and release: median (range) of five alternating runs, fat LTO, on a 32-core AMD EPYC
virtual machine at a load average of about 50. The last two columns replace a random live block with one of 8-519 bytes
and write its first byte.

| Allocator | One 200-byte block | 1,024 live blocks | 524,288 live blocks |
| --- | --- | --- | --- |
| glibc 2.36, not reproducible | 12.2 (7.1-13.8) | 19.8 (16.3-27.1) | 409 (366-459) |
| `talc` alone, huge pages | 26.7 (18.8-32.4) | 73.7 (52.3-76.5) | 641 (552-709) |
| Free lists over `talc`, small pages | 7.4 (3.9-7.6) | 7.2 (6.6-7.3) | 151 (119-192) |
| Free lists over `talc`, huge pages (chosen) | 7.3 (5.4-7.7) | 7.3 (6.7-7.5) | 182 (78-229) |

The free lists give the whole measured gain. Huge pages were expected to win the last column, but gave both its best and
its worst free-list run. They stay because of the prototype's result for dependent loads over 128 MiB (228 ns against
477 ns), and need a comparison on a full-size run on an idle machine.

## Later changes

Free lists are now kept per alignment and per 32 bytes of size, and the 16-byte class is gone. That makes the class one shift, and
keeps packets and byte buffers on their own pages (speed.md).
