# A generic function that spawns gave another hash in another kind of build

**Found by** reading the executor while fixing the causes of hangs.

**Symptom.** A library's `fn spawn_task(future: impl Future)` was called from the library and from the test. Seed 0, without any
fault, had one hash in the quick build and another with `--release`, so a saved schedule did not carry over.

**Cause.** Spawn sites were keyed by the address of their `Location`. Each code unit has its own copy of that constant, and LTO merges
them. The number of sites decides trace events and the slots of tasks.

**Fix.** The key is the location's value. No other table of the core has an address of a constant as its key.

**Cost.** A spawn at another site than the previous one hashes a file name. Not measured.

**Test.** `executor::tests::equal_locations_at_different_addresses_are_one_site`.
