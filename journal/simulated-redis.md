# Redis as a simulated host

## Problem

Lease expiry and lost subscriptions are part of a reconnect race. `redis-server` is a C program and cannot be a host, and mini-redis closes the
connection on `SET key value NX PX 5000`. Each team would write its own fake, and trust it.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| Where it runs | Ordinary tokio code in a host | Every fault and shards apply without a change, and the same code runs on loopback beside the real server |
| An unknown command or option | The run ends as `unsupported` | Clients ignore the errors of their set-up commands, and a lock's release often ignores its result. An error reply would be a silent wrong answer |
| The protocol | redis-protocol decodes; replies have their own 40-line encoder | Its RESP2 frame has no null array, which an aborted `EXEC` returns, so replies could not be compared byte for byte |
| Saved data | In the closure of `into_host`, not in simulated files | It needs no `virtualize_std`. The cost: no `appendfsync everysec`, whose loss depends on the kind of fault |
| The order of a hash's fields | That of insertion | Redis promises none, but small hashes always have this one. A seeded order would fail programs that cannot fail in production |
| Expiry | All due keys, before each command and every 100 ms | One rule instead of a lazy and an active one. Redis can publish `expired` later than this server does |
| Scripts | Not simulated | mlua is C with statics and calls of the clock; it was not tried. `SET IFEQ` and `DELEX` cover the usual two scripts of a lease, but only from Redis 8.4 |

## Comparison with Redis 8.8.0

A test sends random requests on two connections, with RESP2 or RESP3, and compares the bytes of each reply, of a subscriber's messages and of
every keyspace notification. 100 seeds of 2,000 requests are equal. It found:

| Difference | Result |
| --- | --- |
| `SET k v IFEQ x XX` is accepted, although the documentation makes the conditions exclusive | Two conditions of which one compares are `unsupported` |
| `EXPIRETIME` rounds the largest deadline up without overflowing | Fixed |
| Inside `EXEC`, Redis omits the reply to a failed `AUTH`, so its array lacks an element and the client waits forever | Not imitated; the test sends no such request |
| A score that overflows or underflows is rejected. A bound is not, and can be empty or start with a space | Fixed. A hexadecimal number is `unsupported` |
| A small sorted set stores -0 as 0, but `ZINCRBY` replies -0; a large set keeps it | Fixed, with the set's encoding as one flag |
| `SELECT` beyond 32 bits has its own message | Fixed |
| `ZSCAN` of a large set has another order, and 17 digits of each score | Not imitated: the order is unspecified, and the values are equal |

The first guess for the stall of `AUTH` was a slow machine, because the test had no timeout for a reply. Relative lifetimes and random members cannot
be compared in this way. Six tests with the `redis` crate cover them, persistence and the output limit, on both servers.

In examples/stream-leases, 1,000 seeds pass, and the planted renewal with `XX` fails 33 of 200.

## Open

Scripts, which most lease libraries use; lists and blocking commands; etcd. Only the `redis` crate has been tried as a client.
