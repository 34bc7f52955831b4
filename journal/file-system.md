# The file system of a host

## Problem

A run could read only its declared files. Of 27 published network crates, six stopped at a system file and two at a write
(prototype results). A relay's log file and its state file needed source changes, and no test could find a missing `fsync`.

## Where it is

In the guard's policy, at the level of system calls. A facade of `std::fs` would miss `Path::exists`, rustix and C. The
table of read-only declared files was deleted: without `virtualize_std`, the same code allows only inputs and devices.

C's `FILE` is a `fopencookie` stream with the descriptor in `_fileno`. glibc's own streams make system calls inside
`libc.so`, which no layer can serve in a dynamic build under an emulator.

The data is on the side heap, and is not scanned for pointers. On the run's heap, a log would end as `memory_limit`.

## The size limit

| Option at the limit | Result |
| --- | --- |
| `ENOSPC` | A phantom failure: production's disk is not 256 MiB |
| Drop the data and read zeros | A wrong answer, with no sign |
| **Drop the data, and end the run if it is read** | A log of any size works. Files that were never opened for reading go first |

## Power loss

| Model for directories | Result |
| --- | --- |
| Each entry is lost independently | It can duplicate a directory or make a cycle, which no Linux file system does |
| A file's `fsync` also syncs its entry, as on ext4 | It misses what fsync(2) warns of |
| **One ordered log per host, of which a suffix is lost** | Always a state that existed. A sync of a directory that changed later hides a missing one |

Appended data survives as a prefix, as with ext4's ordered mode, and overwritten blocks survive independently. "None" and
"all" are each drawn in at least a third and a ninth of the cases: with a uniform draw, a long file would almost never be
empty. There is no background write-back, because a program cannot rely on its timing. Only the synced and the latest
version are kept, so a version in between never appears. [Both limits were later removed](bug-power-loss-outcomes.md).

Destructors of a killed process run to free memory. Their file calls fail, or a `BufWriter` would flush after `SIGKILL`.

## Mappings

| Option | Assessment |
| --- | --- |
| A kernel `memfd` behind each mapped file | Not built. The kernel would keep any number of mappings coherent, but the forks of a run would share its pages |
| A copy, with write faults to find changed pages | Not built. It would interfere with the program's own `mprotect` |
| **A copy that is compared with the file** | A read, a sync, `munmap` and the end of the process first store the changed blocks, and a write updates the copy. A sync costs one pass over the mapping |

Two copies cannot follow each other's stores, so that case ends the run by name. SQLite's WAL mode does not need it.
The file system used to learn of a kill after the destructors had run. A destructor's store would then have reached the
file, so it now learns of it before them. The first version wrote zeros for each hole, which made a sparse file resident.

## Names

With `/etc/hosts` alone, a resolver would keep an address after `change_address`, never see a record change, and wait for
its AAAA queries to time out. So a datagram to 127.0.0.53:53 that no socket receives is answered from the simulated resolver.
It is on the path of "port unreachable", so other packets pay nothing, and a program can still bind port 53.

## Checks

One program makes 20,000 random operations, as a real process and as a host, and the transcripts must be equal. Its first run
found a wrong order of errors: `link` of a directory returned `EPERM` before `EEXIST`, `ENOENT` and `ENOTDIR`.

In a trial with six seeds each, hickory's system resolver, chrono, jiff and `localtime` worked, and redb and SQLite with a
rollback journal kept every commit across six power losses. SQLite's WAL mode maps a file, and ended as `unsupported`.
Mappings and range locks later joined the random operations. The only difference was `F_OFD_GETLK` with `F_UNLCK`, which
the test's kernel accepts and the simulator refuses. The test omits that query.

`examples/deployed-relay` ran at the first attempt with no line changed. Under the default profile it passed 1,000 of 1,000
seeds. Without the sync of its state directory, 62 of 500 seeds failed with one cause, and the one that was replayed under
qemu-user had the recorded hash.
