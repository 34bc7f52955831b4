# The night of 50,000 full-size seeds

## Questions for a rehearsal

One machine cannot answer these:

1. How long does a full-size `relay-chain` seed take on a farm machine that runs eight at once? The night fits 900 core-hours only below 59 s.
2. Does the new ledger keep its promises on separate machines, with the replicated stack, when workers are destroyed and cut off and the primary loses power?
3. What do the start of the machines and the last seeds cost?
4. Which processors do the machines have, and what does the build gain on them against 7153d485?
