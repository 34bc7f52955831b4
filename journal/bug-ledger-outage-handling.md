# A coordinator leaked connections, and was healthy with a full ledger

## Connections

Read from PostgreSQL's source, and then reproduced by an independent test: without a synchronous standby, a coordinator with a limit of
5 connections held 65 backends after 45 s. A backend that waits for a standby does not notice that its client has left, and each timeout
started a new pool.

A new pool is now refused while one of the role's commits has waited 10 s for a standby. It could commit nothing either.
Terminating the old backends at each new pool was tried first, and only lowered the count to 40. It would also cancel a slow upload.

**Cost:** during such an outage, requests get 503 at once, and a coordinator does not start.
**Test:** `outage_of_the_synchronous_standbys_leaks_no_connection`.

## Health

Found by an independent test of the operator's tools: `/health` answered 200 while submissions failed with `No space left on device`. Its
own write needs no new page, and only failed exchanges were remembered. Now any `disk_full` or `io_error` of PostgreSQL fails it for 10 s.
Other errors do not count, so that a bad request cannot take a coordinator out of a load balancer.

**Test:** `health_check_fails_after_a_submission_that_finds_the_disk_full`.

## PgBouncer's defaults refused the coordinator

A review of deployments found it. sqlx 0.9 always sends `extra_float_digits` through its `Any` driver, and has no URL parameter to omit it. That still holds in 0.9.1, the newest release.
`PgConnectOptions` can omit it, but no public function turns a `PgConnection` into an `AnyConnection`. A patched copy of sqlx works, but an installed CLI would not get the patch.

The ledger now installs its own driver, which wraps a `PgConnection`. `four_coordinators_work_with_the_default_settings_of_pgbouncer` shows it.

**Cost.** sqlx requires a second `Database` with all its associated types, which are never called. Their traits are exempt from semantic versioning, so `sqlx-core` is pinned to 0.9.1.
Delete the driver once sqlx can omit the parameter through a URL.
