# Layers of the core

## Problem

`World` had 232 methods in 49 files, and every one could reach every field. No part could be read or tested without a whole
run. The running incarnation was assigned in eight statements, and each chose for itself whether to load the statics.

## Options

| Option | Verdict |
| --- | --- |
| Move the files and keep `impl World` | Every file would still import `World`, and `World` every file |
| One struct of references, passed to every method | It hides what a method uses, and a packet would store it for each call that is not inlined. Used only for faults, which are rare |
| A trait per upward call | More code, and a type parameter on most of the network |
| Group the shared state into `Timeline` and `Executor`, and pass each only where it is used | Chosen. The others were not built for the packet path |

Each upward dependency needed its own change:

| Dependency | Change |
| --- | --- |
| The event queue stored packets | The calendar queue is the network's. The wheel holds only the index of an overflow packet |
| A packet read its host's record | The network has one `Interface` per host, in one cache line, with copies of the name and the incarnation |
| Each send called the fault injector | The network owns the packet observer, and the injector reads it |
| A socket call charged its host's CPU | The handle charges it after a success |
| The scheduler parked the tasks of paused hosts | It takes a closure |
| A waker borrows the world, and the executor compares its vtable | `Executor::new` takes the vtable |
| A suspended coroutine borrows the world when it is dropped | The executor stores it as `Box<dyn Any>` |

The network still imports the executor, because a socket wakes its waiters directly. Returning the wakes as effects would
add a queue to every delivery. `net` and `time` are public paths of handles, so the lower layers are `network` and `timeline`.

A foreign waker and `with_host` change the incarnation without starting a step. Otherwise an endless loop of either that
records events would count as progress, and the watchdog would miss the hang.

## Results

`World` now has 7 methods. The core grew from 18,580 to 19,693 lines although the prefetcher left it: signatures and imports are longer.

Seeds 0 to 23 of each example below have equal hashes at 7966620 and with the restructuring (6830aab) applied to it.
Instructions are cachegrind's, for seed 0 with `--release`.

| Example | Deliveries | Before | After | Change |
| --- | --- | --- | --- | --- |
| `relay-chain`, 1,000 sessions for 40 s | 709,139 | 3,518.7 M | 3,526.3 M | +0.2% |
| `tcp-relay`, 60 viewers | 137,456 | 540.9 M | 540.8 M | 0.0% |
| `overlap-bugs` | 1,688 | 29.7 M | 28.4 M | -4.2% |

The last gain is probably a fixed cost: the kill of a host without a process no longer clears the heap's free blocks.

Under valgrind's defaults every run crashed before its first event, because statics are swapped in a `SIGSEGV` handler.
It needs `--px-default=allregs-at-mem-access` and `--px-file-backed=allregs-at-mem-access`.

## The network's tables

`Network` then had 334 methods. The fields that each one reaches, directly or through others, showed two groups: a method that sends from a socket or delivers reaches at least 21, and most others at most three.
134 of the latter moved to the table that they change, and get the others as arguments: 61 to the new `HostTable`, 20 to `UdpTable`, 19 to `TcpTable`, 13 to `AddressTable`, 9 to `DescriptorTable` and 12 to six others.
Seven cases kept the hash of their seed. `Host` does not contain its sockets and interface, because they are prefetched by index and a packet must read one line per host.

**Open.** 200 methods remain: the packet path, the faults and the set-up. The crate's top-level modules have no import cycle, but 24 of the 47 below `network/` form one, mostly because `Host` aggregates types of
modules that also use `HostTable`. Those types would need modules of their own. So do 9 modules of `fault/`, and 6 and 2 of `executor/`.
