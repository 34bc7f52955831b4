# The farm's limit on real machines

## Question

Mock workers on one machine show [what the ledger can take](ledger-limits.md), but not whether 1,000 real workers stay 85% busy with seeds of about 15 ms, over a network and
on PostgreSQL with its standbys. Nor do they show whether every promise holds when a coordinator, the primary and 10% of the workers are lost at that load. That needs 1,000 cores for five minutes.
