# A crossbeam channel between two processes lost wake-ups

**Found by** an independent test of threads under restarts: a host that waited in `recv` never got a client's message, in 8 of 8 seeds.

**Cause.** Each process had its own copy of std's counter of `ThreadId`s, and crossbeam wakes no waiter that has the sender's ID.

**Fix.** The counter is shared, like the other tables of all threads. std promises that an ID is unique among all threads that can
share a value.

**Cost.** A restarted process does not repeat its predecessor's IDs, as a real one would.

**Test.** `threads_of_different_processes_have_different_ids`.
