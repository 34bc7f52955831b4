# Targets that remain unmet (open)

**Found by** our own measurements, in [turn-speed](turn-speed.md), [farm-fault-check](farm-fault-check.md) and [fault-search](fault-search.md).
They need speed work or a cluster, so nothing was tried, and they have no test. Those entries have the figures.

- **A full-size run does not always fit 60 s.** Isolation, the uniform task order and edge guards made relay-chain 1.30 times slower than the
  first release, and [the later fixes](cost-of-fixes.md) add to that.
- **The night of 50,000 seeds never ran,** nor did the container image, the hosted workflow, the systemd units, or Intel and Arm machines.
  Other CPU models were only emulated.
- **The default profile finds two of the twenty planted bugs three times less often** than its predecessor, and others more often. That is a
  limit of any one profile: a fault that exposes one bug can hide another.
- **A backlogged TCP stream simulates 7 to 9 times slower** than in the first release, as an independent test of the network measured. Its
  results are right.
