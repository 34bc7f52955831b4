# Isolating statics and thread-locals

On x86-64, hosts now have most statics [at their own addresses](relocated-statics.md). The pager of this entry serves the others.

## Problem

Hosts shared their statics, and a run [tried to detect](statics-detection.md) when that mattered. A host behind a partition
completed a request over another host's pooled connection, two hosts could not both register a prometheus counter, and the
detection depended on debug information and sampling. A prototype that copied all statics at each switch of the host cost
`relay-chain` 5% for 512 bytes and 216% for the 22.5 KB of `quic-relay`, of which few bytes ever change.

## Options

Only the last row of each table was built.

| Statics | Assessment |
| --- | --- |
| Map the executable once per incarnation | No copying, but 200 copies of the code share the branch predictors, and a closure of the set-up function calls the test's copy |
| Rewrite each instruction that addresses a static | Free for large statics, and references stay valid. But a relocation is a section and an offset, so `TABLE[port - 7000]` looks like a reference to another variable. x86-64 only |
| Protect the pages of the usual layout | One hot counter makes a switch copy 4 KiB, and the simulator's variables are on the same pages |
| One variable per page, through a linker script | A variable that is never written costs nothing, and a hot one costs its own size |

| Thread-locals | Assessment |
| --- | --- |
| Copy them like statics | parking_lot links the addresses of two threads' variables, and a block cannot be protected per variable |
| One block per simulated thread, selected by the thread pointer | Independent of their size. `wrfsbase` took 3.5% of `relay-chain` before the executor ran one process at a time |

The compiler may keep the thread pointer in a register, and a profile can inline a future into the event loop, so every
call into code under test after a switch is outlined. glibc's 1,024 thread keys would not last for as many restarts, so the guard
implements them. Symbols use the `v0` scheme, because `tests/prometheus.rs` and its dependency otherwise have one name.

## Leases

A fault with its two `mprotect` calls takes microseconds, and exchanging a small variable takes nanoseconds. A page that is
used again soon after it was closed therefore stays open for a number of switches that doubles each time. Equal copies are one
allocation, so a table that every host computes alike stays read-only and is not copied.

The table has the added CPU time of `relay-chain` (`size=full`, `duration=2m`, `--release`) with a static that each delivery uses,
against the same executable with isolation disabled. The variants took turns on one core, for three seeds, at a load average of 35 to 60.

| Static | Every fault starts a lease (d2283ea) | Only a hot page gets one (chosen) |
| --- | --- | --- |
| None | 2.8 to 4.6% | 3.2 to 5.0% |
| Four counters | 7 to 10% | 9 to 12% |
| 1 MiB that each process writes once | 14 to 17% | 10 to 18% |
| 8 KiB histogram | 32 to 36% | 35 to 52% |
| 64 KiB table, read only | 17 to 77% | 20 to 87% |
| 1 MiB histogram (one seed, `duration=1m`) | 2,250% | 725% |

The chosen policy gives up a little on middle sizes for the worst case. Closing a read-only page whenever the next host
has another value cost the table 17, 21 and 507%. Large statics that every host uses all the time thus miss the target of 8%,
and only separate addresses would meet it. A variable in a custom link section, such as an element of a `linkme` slice,
cannot be protected, and is compared at every switch.

At full length, `relay-chain` cost 2.9 to 4.0% and `quic` (`run_length=10`) -0.1 to 0.8%, both with the first policy.

## C libraries and constructors

C variables are no longer shared without a declaration: see [that bug](bug-shared-c-statics.md).

C's variables use the same mechanism, so they cost the same per variable; `quic-relay` had 270 variables with aws-lc's. Two hosts get separate
in-memory SQLite databases. Two exceptions were needed:

- A C object points to lazily initialized statics of its library. If the set-up function modifies a C variable, all are shared.
  Doing that per library needs a link map per executable, which Cargo's flags cannot name.
- With aws-lc isolated, a TLS configuration that one host had created aborted in the next, and one that the set-up function had created made
  SQLite shared. The C code of aws-lc, BoringSSL and ring is now always shared.

What the constructors leave is the initial value, which keeps `inventory` free. If it points to the heap, a copy would free it twice, so
each incarnation runs the Rust constructors again.

## Ambiguous variables

A dependency's static that the set-up function has modified is reported when a host first uses it. Until then sharing and
isolating cannot be told apart, and a TLS configuration built in the set-up function would otherwise need a declaration.

An invariant that reads the test's copy of a host's counter would pass silently. Workspace statics that a host has modified are
therefore protected during each check, at two `mprotect` calls per hot variable, until `with_host` has read them. A client is a host
and may use its own copy, so the same read there cannot be named.

A reference that crosses hosts leads to the receiver's copy. That cannot be prevented with one address. A null pointer is
reported as `shared_static` if the process has just loaded a variable that only others have initialized. Requiring a
pointer to it on the heap missed a reference that had been taken out of a channel.

Scanning the memory that the test shares would find the other references, but the executable is not position-independent, so
the address of a static looks like any integer of a few million, and padding holds stale pointers. That would be a heuristic
verdict. `with_host` and `HostState` know their value's type, so they check it where that is exact: a reference, an `Option`
of one, and a lock guard. A reference inside another type, or in the test's own channel or `Rc`, is still not named.

## Wrong guesses

- `relay-chain` has no hot static, yet the first version cost 7 to 11%. Each test's entry is in a `linkme` section, and was compared at every switch.
- `std::process::exit` calls `pause` in any second thread, which dead destructors reached once they had several threads.
- Timers woke custom wakers with the statics of whichever host had run last.

## Comparison with real processes

`examples/process-state` was written after the change, from the manual alone. It has 35 probes of process-wide state in
published crates: registries, hooks, pools, interners, ID generators, an epoch collector, a global runtime, a reqwest client,
TLS providers, SQLite and OpenSSL. Each runs twice on each of two hosts, and once after a restart. All 35 gave the results of
three real processes, in 8 verified seeds of an unoptimized build. The only change after the first run was to stop OpenSSL from
reading its configuration file.

## Reads of the wrong copy, reconsidered

The first two rules were later built: see [that bug](bug-wrong-copy-of-static.md).

A client that reads a host's counter, and an invariant that calls `prometheus::gather()`, get their own copies. Each rule that would
name this also fails a correct program. None was built.

| Rule | The correct program that it fails |
| --- | --- |
| A client reads a static that only other processes have modified | A client and a server of one library, with a shutdown flag or an optional `OnceLock` |
| An invariant uses a dependency's static that a host has modified | An invariant that logs, or renders a metrics handle that the host has passed to it. It would also cost two `mprotect` calls per hot variable and instant |
| Any word of a value that leaves a host points into a static | One that returns an integer of a few million |

A client's own copy is what a separate process has in production, so its verdict is right. If it fails in the poll in which it loaded
such a copy, a note now names the variable and `with_host`. That is a hint, so it may miss a variable that stays loaded.
