# Healthy seeds were abandoned, and healthy workers quarantined

Found by independent tests of the farm, and by a review of why the recorded histories could fail by chance.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Lost responses abandoned seeds that no worker had started. The checker's proxy loses 9% of all leases | Every expiry was a failed attempt | A lease whose process has sent a request since, without naming it, was never received. It does not count |
| Pauses longer than a lease used up attempts | The same | At each expiry, the earlier ones whose process has returned stop counting, up to 20 for a seed |
| One worker in a restart loop got 3 of 4 seeds abandoned | Each restart had a new name, and so no penalty | The rule for failed attempts on unhealthy workers applies to expiries. After five, the seed waits for a proven worker |
| Seeds that no machine could run got 11 of 12 workers quarantined | Retries are granted first, so the same seeds counted against each worker in turn | A seed counts only against the first worker on which it fails, and against those that have completed nothing |
| With `--lease-duration 3s`, an outage ended running leases | A sixth of the lease remained, and a worker's retry delay reached 3 s | The delay of an exchange is at most a fifteenth of the lease duration |

Releasing an unnamed lease at once was rejected: a delayed copy of an older request would end a lease that its worker is running.
Extending all leases after an outage was rejected too, because the next exchange would read the future heartbeats as a backward clock step.

Exempting every worker from retried seeds failed an existing test: two of four broken workers were not quarantined.

## Cost

A seed that stalls every worker now takes 25 attempts instead of 5. A broken worker that gets only retries is quarantined later.

## Tests

`relaysim-campaign/tests/ledger/expiry.rs`, and `retry_delay_follows_a_short_lease_duration`. Two older tests modelled a worker's death by
a new request of the same process. They now use another `instance_id`. The checker's `Quarantine` rule follows the new count.

The same review found checks that could not fail. The histories now require rejected results and lost leases, the S3 outage must hit a request,
a decided canary needs its bundle in any final state, and the outage test has one job for each worker again.
