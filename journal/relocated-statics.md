# Statics at each process's own addresses

## Problem

All copies of a static [had one address](statics.md), so a switch between hosts copied every static that was in use. A switch happens about
once per delivery. 64 counters made a run 2.7 times as slow, a lazy table of 64 KiB 3.5 times, and a histogram of 1 MiB 15 times.
The checks for a wrong copy closed pages with `mprotect`: a filter that read no static cost up to 9.6 times. Where they had a budget,
it decided verdicts, so a change of speed could change one, and a late read in a long run passed.

## Options

Only the last was built. The others were rejected by analysis.

| Option | Assessment |
| --- | --- |
| Keep the hot variables in one buffer, and copy it faster | The cost still grows with their number, and large statics stay slow |
| Map other pages at each switch | A system call and new page faults per switch: microseconds |
| Let LLVM instrument every load and store | All code pays, and not only the code that uses statics |
| Keep one address, and patch each instruction that faults on it into a lookup | References keep their meaning, and each access is visible. But every access costs about ten instructions, also in `memcpy` and in a loop over a table. Instructions of under 5 bytes have no room for a jump, and the guard would need an assembler |
| One base register for all statics | `share_statics` and the set-up function select single variables when the run starts |
| **Replace each instruction that names a static by a jump to a stub, which looks the static up in the process's table** | A switch stores one word. A use by name costs about a nanosecond, and one through a pointer nothing |

## Finding the instructions

[The first design](statics.md#options) had rejected rewriting, because `TABLE[port - 7000]` looks like a reference to another variable.
`--emit-relocs` does not help: lld writes a reference to a local symbol as one to the output section. The object files still have the addend,
and the linked value minus the addend is the target. So the rustc wrapper is also the linker of a test: it asks for a link map, and keeps hard
links to the objects that rustc then deletes. `-Csave-temps` would write the whole bitcode several times, and a second link with another layout
gives no section boundaries. The graph is cached, and the objects are deleted. Reading it takes an unoptimized CLI 0.9 s for `examples/process-state`.

Each such instruction has a 32-bit field, so a jump always fits. The stub tests its table entry with `jrcxz`, which changes no flag, and
keeps registers in static slots, so it writes nothing to the stack. Its CFI makes it a call that has pushed nothing, so a backtrace from a crash
or a hang inside it is complete.

A constant that points to a variable, such as `[&A, &B]` or the table of a `match`, gets a copy too. A section stays at its linked address, with
everything that it points to, if any reference to it cannot be redirected: an indirect call, a 32-bit address in C, a pointer in the
simulator's data, an exported symbol. In the test fixtures and the benchmark programs that left only the classes `Shared` and `Inherited`, and a
variable in a custom section. In `examples/process-state` it also left 7 of 467 variables, among them SQLite's tables of functions. With bfd, or after any doubt about the map, the build prints a note and relocates nothing.

## Loops

A static address is a constant, so the compiler leaves `TABLE(%rax)` inside a loop. In an assembly loop with one lookup per byte, an iteration took
0.40 ns, 1.33 ns with a stub, and 1.19 ns with a stub that saves no register: the two jumps are the cost. That would have cancelled the gain for a
lazy table of CRCs or of GF(256) products. The build therefore copies each loop of up to 512 bytes that indexes a section, and keeps the section's
address in a register that the loop does not use. The first indexed access enters the copy, and each call or branch out of the loop leaves it.

`benchmarks/relaysim/tests/statics.rs` echoes 800,000 packets of 1,200 bytes (quick profile, 3 alternating runs on a busy machine). It took 0.67 to
0.86 s without statics, 0.99 to 1.18 s with a lookup per byte in a constant table, and 1.11 to 1.44 s in a lazy one. 64 counters that are used by
name took 0.83 to 1.17 s, and a histogram of 1 MiB 1.03 to 1.25 s.

## Who gets a copy

Distinct addresses change what a reference means, and programs pass references.

| Reference | Decision |
| --- | --- |
| The set-up function or a constructor has taken the address | Hosts may get it, so the section stays with the pager. The test's table starts empty, which shows each first use |
| An invariant takes it, and uses it inside `with_host` | The test has the linked address. Its page is closed, so the access faults, and borrows the host's bytes until the next switch |
| A host sends it | It leads to the sender's copy. That was a known bug |

**Addresses must not depend on the order of first uses,** because the arguments of a log statement run only in a replay. So each address is a
function of the process's slot and the section, and the first use traps with `ud2` instead of calling the guard. Statics of up to 1 KiB are
copied when a process starts. A larger one is copied at its first use, without its zero pages, into an array of 1 GiB. Processes beyond
that use the pager, which keeps the limit on memory.

## Detection without sampling

Test code uses the linked addresses, where page protection sees each access, and hosts never touch those pages. An invariant that uses no static
therefore costs nothing, and no budget is needed. Whether a host has modified a static is decided when test code first uses it, from the live
copies and from what dead processes left. If none differs, the read was right. The static is then compared at each switch until one does.

Taking a trap at the instruction as the use would have been simpler, and wrong: `if is_server { &A } else { &B }` takes both addresses, and
the optimizer hoists an address out of a branch.

A client is test code, but 12,000 viewers with counters must not all use the pager. A client gets a copy once another client with the same type
of future, from the same line, has written to that static. That gives up one case: clients of one type of which some write and others only
read. Watching only the first client of a type would have missed a late read by another. A page of its own for each client and static would take
4 KiB and two memory mappings each.

With shards, a client's shard may have no host that modifies the static, and an independent test got a false pass from that. Each shard now publishes
which pages its clients have only read and its processes have modified, in the round in which it stops. The order of the two is lost, so a match
is a usage error. Comparing all statics at each switch would have given the tick of the modification, and brought the cliff back. A first
modification within one lookahead after the end of the run counts too. A second false pass was a static of the test that a shard's only host modified:
that shard never switched, so it now checks after each instant.

## Wrong guesses

- The first version made `with_host` on clients 39 to 266 times as slow: the inspection gave the client the linked address, whose page was then
  closed for each check. `with_host` now has a second table for each client, with relocated copies.
- With LTO, `with_host(.., || (0, &COUNT))` returns a constant, so the caller names the static itself and gets its own copy. The rule for clients names that.
- Each fault examined all open pages. 272 processes that wrote 8 MiB each through the pager took 147 s.
- Sections of one name and size were expected to be unique in an object file. `__sancov_guards` is not, and the first version then relocated
  nothing without saying so. Every test passed. `hosts_have_their_own_addresses` now fails in that case.

## Thread-locals

A switch compared every thread-local of the workspace until one had changed. The result only selects the thread of `with_host`, so it is now
computed only in a process with several threads, and for variables of up to 256 bytes. The last check of each invariant was repeated for every
thread, and is now repeated for each distinct set of values. A thread is freed without a scan of the others.

## Values that must not depend on other hosts

For shards, no host may observe what another has left in a shared static. The counters of `ThreadId`s and of regex's pools start from the
process's seed, with 39 random bits, so two processes that share a channel have different IDs. ahash's counter belongs to each process and starts from
its entropy. Its shared seeds came from the first host that used them, and now follow the run's seed. foldhash's were set before the hosts already.
`values_after_other_processes` compares all of them with a run that has one process.

## Results

A UDP echo through two relays (40 relays, 160 clients, 5,000 sessions, `--release`) on a busy family 25 VM, with a feature added to each packet
of the relays. Cells are the CPU time relative to the same executable without the feature, as the median of 3 alternating runs († one run).
Ratios below 1.5 are within the noise. The first column is from an earlier series.

| Feature | One address (7153d485) | Relocated |
| --- | --- | --- |
| 4; 64; 256 counters, through a table of references | 1.5; 2.7; 7.0 | 1.0; 1.1; 1.5 |
| 4 increments among 256 counters, against a `Vec` | 5.2 | 1.0 |
| A histogram of 64 KiB; 1 MiB (in a `Vec`: 1.5) | 11; 15 | 1.0; 1.4 |
| A lazy table of 64 KiB | 3.5 | 1.2 |
| With 16 counters and 100 µs links: an empty filter; invariant | 9.6; 6.7 | 1.3; 1.1 |
| With tracing and metrics, and 100 µs links: an empty filter | 3.4 | 1.5, as without any static |
| 4 counters, with 12,000 clients † | 3.6 | 1.1 |
| tracing and metrics, with 12,000 clients † | 4.6 | 2.6 |
| A thread-local of 64 KiB that relays write; that nobody writes; with 12,000 clients † | 2.0; 3.5; 3.8 | 1.0; 1.0; 1.4 |
| An invariant for each of 12,040 hosts, once per second † | 3.9 | 1.4 |
| `with_host` on 200; 2,040 hosts at each instant † | 2.2; 8.3 | 1.9; 5.2 |

The last row makes 2 and 20 calls per delivery, of about 0.3 µs, which is mostly cache misses. With 337 sections, each process takes 9 KB more.

## Open work

- AArch64, shared libraries and statics whose address the set-up function takes still use the pager. Without the budgets, such a static that
  hosts modify costs a fault and two `mprotect` calls at each invariant and at each switch to a client that has not written to it. Stubs for AArch64
  would replace the `adrp` instructions.
- A loop with more than two relocatable sections, or without spare registers, jumps to a stub for each access.
- lldb has no counterpart of gdb's `print-static`.
- Each invariant still gets the thread-locals of one thread per check. Stubs for the `TPOFF32` relocations would show a use exactly.
- Each thread has a resident copy of all thread-locals, and each process one of all small statics.
- libc's own state, such as that of `strtok`, is shared by the hosts of a shard.
