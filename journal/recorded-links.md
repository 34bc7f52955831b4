# Recorded links, flow limits, MTU black holes and TTLs

## Problem

Four programs that were written after public reports passed every seed, unless the test had its own packet filter or name server.

## Traces

| Option | Verdict |
| --- | --- |
| An event per change of rate, which calls `set_limit` | Not built. It needs events for idle links, and recomputes the whole queue for each line of a mahimahi trace |
| A second kind of queue | Not built. Tail drop, ECN and the handover of a backlog to a `link` fault would exist twice |
| The existing queue, on a clock that counts the bytes which the trace could have sent | Chosen. Two binary searches convert the time. A link with a constant rate pays a test of a null pointer per operation, and one without a queue nothing; neither was timed |

Scaling that clock to the mean rate would have kept the queue's rate meaningful, but rounding could then move a packet of 1,500 bytes to the
next delivery opportunity. A packet that arrives at the time of an opportunity gets the next one, because an empty queue is freed at once, and would otherwise use it twice.

`Link` stays `Copy` and serializable: it has the trace's index and mean rate. A trace only adds to the link's latency, so the lookahead of shards is unchanged.

Each row stores the latest earlier arrival, so that a falling delay keeps the order without state per link. The first version also applied the end of the trace to
its first cycle, which delayed the first packets by 9 ms in a test.

## Files

`csv-core` parses both formats and the matrix; `csv` itself took an ordinary test build past its limit of 50 packages. A column needs a unit, because a guess would be silently wrong by a factor of 1,000.
Of 113 variants of three samples, as people and spreadsheets save them, one was misread: with `EU` as a column and `eu` as a row, a cell overwrote the opposite direction.
That is fixed. Semicolons and tabs were rejected, and now load. Title rows and units in a trace's cells remain errors with a line number.

## NAT

The limit counts flows, not mappings, or one socket behind a cone NAT could probe any number of peers. Keeping an exact count would cost each packet an update.
The table instead has a lower bound of each flow's end, which it raises only when it is full.

## Defaults

`drop_fragments` still tells TCP the MTU, since existing tests use it with TCP and would hang. TTLs stay 0: that finds a query loop in every seed.
The name server caches nothing unless the host has `add_dns_cache`. Otherwise a client's fix, a limit on its own negative TTL, could not pass.

## Results

Quick build, with one call added to each set-up:

| Program | Setting | Bug, failing seeds | Fix, failing seeds |
| --- | --- | --- | --- |
| A cached `NXDOMAIN` | `set_dns_negative_ttl` | 200 of 200 | 0 of 2,000 |
| A large handshake in a tunnel | `mtu_black_hole` | 200 of 200 | 0 of 2,000 |
| Probes that fill a gateway | `max_flow_count` | 200 of 200 | 0 of 2,000 |
| A packet-pair estimate | `slots` | 200 of 200 | 0 of 2,000 |

## Open work

- A trace for a host's bandwidth, which all its flows share, and an offset that the seed draws per host pair.
- No profile draws slots or a full gateway.
- An evicted flow of a cone NAT that is not its mapping's first keeps the mapping open until its own timeout.
