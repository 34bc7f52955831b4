# `memory_limit` blamed an arbitrary line

## Problem

The failure named the allocation that crossed the limit. Three reproducers showed that this line says little:

| Program | Report |
| --- | --- |
| 12,000 viewers behind NAT, whose expired mappings the simulator kept | A line of the correct viewer |
| A proxy with stalled TCP connections | No host, line or socket, and the advice to look for a queue |
| An unbounded queue in a relay | Three cause IDs, with 109, 2 and 1 seeds |

The owner table could not help. A block belonged to the process that ran last, so the simulator's tables and packets counted
for random hosts, and stopped counting when those died.

## Options

| Option | Verdict |
| --- | --- |
| Select an owner for the simulator in each borrow of the world | Two more stores per socket call and poll, which are more frequent than allocations |
| Tag only fresh blocks, on the slow path | Free of cost, but a recycled block gets the wrong tag, so the cause would depend on chance |
| One bit of the owner entry for "allocated by the simulator" | Halves the 65,531 process numbers, and still ties the simulator's tables to a process's life |
| The allocator reads the word that the borrow already clears, and writes `Owner::SIMULATOR` | Chosen: two loads and a conditional move per allocation |

Only the last was built. Socket buffers are the simulator's blocks, and a queued packet was allocated by its sender, so no tag can
give them a host. They are summed from the sockets when the run fails.

Hosts whose names differ only in digits count together. Otherwise 40 relays that each leak 30 MiB would lose against one client
with a constant 50 MiB. The largest holder becomes `Failure::memory_owner`, which identifies the cause. A single request that
exceeds the whole limit keeps its line.

**Changed behaviour.** The simulator's blocks now count until they are freed. The tests with 24,000 restarts in 32 MiB still pass.

**Limits.** The sum of queued bytes omits spare capacity, which is shown as the simulator's. It is at most the data's size, so that
much is deducted before ranking. Two leaks in one group of hosts have one cause.

**Open.** The time that the owner's selection adds to a full-size run has not been measured. Compare the commit "Count a datagram as the simulator's memory" with the
parent of "Name the limit on signals of generated code", which also shows what the detector of shards costs one shard.

**Test.** `memory_limit_names_the_largest_holder_and_no_task_of_another_host` named the client's line before the fix.
