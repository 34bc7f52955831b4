# Seven defects of a first week with moq-relay

**Found by** running the unchanged moq-relay binary as a cluster. Each has a small fixture, whose test failed before its fix.

| Symptom | Fix | Rejected |
| --- | --- | --- |
| The summary and the page omitted the one necessary fault, a power loss three hops from the failing viewer | They also list the last fault of the most important hosts: ends of processes first, and small tiers first, as `shrink` ranks them. A host is skipped only if its packets show that it is not connected to the failure | More hops in `Relevance::Path`: every host is then on the path, and the latest small faults still displace an older restart |
| A stub for `inotify_init1` failed link-time optimization, with a wrong note and a second build | A denied function is an assembler alias, which LLVM lets a function replace. So the stub applies, as in a quick build. The note and the error name the symbol | Not built: weak symbols lose against libc's, which hides escapes; a crate outside LTO for them |
| 960,000 scheduled faults took 3.3 GiB, and ended at the size limit of a frame | The call that schedules fault 100,001 is a usage error. A link fault takes 425 bytes of the 64 MiB | Not built: a larger frame, since each bundle and each trial of `shrink` would carry 400 MB |
| An escape in a dependency named only its innermost line | A note has one line of each package between it and the user's code, and `replay` has all their frames | |
| Values were compared with unrelated campaigns | See [value-comparison](value-comparison.md) | |
| `--host a,b` matched nothing | It uses the matcher of all other host patterns | |
| `replay` printed each event that a host's subscriber had printed | By default it omits an event that the host has enabled, if the host's latest write contains the message | Omitting every enabled event, which loses those of a subscriber that writes to a file |

**The listed faults.** One failure of each of 19 planted bugs of the relay systems, with 21 to 722 faults, was shrunk to at most four. Of the 41 pairs of kind and host
that remained, the summary had a fault with 13, and now has one with 24. It has all pairs of 7 failures instead of 2, and lists 12 faults instead of 7. A match can be
another fault of that kind and host, so these are upper bounds.

## Open work

- The listed faults are a guess. Only shrinking shows which are necessary.
- Under thin LTO, a trial with two small crates chose the guard's alias instead of the stub, so the call stays an escape. A name that the guard emulates, such as
  `clock_gettime`, still cannot be defined twice under LTO.
- A subscriber that prints later, from a thread, or that escapes the message, still gives two lines.
