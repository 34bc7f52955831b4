# A packet's fate was decided when it was sent

Found by the independent test of the network, each in 20 of 20 seeds.

| Symptom | Why |
| --- | --- |
| A host transmitted 72 datagrams in the 1.4 s after its power loss, suspension or isolation | The interface was checked at the send call |
| 5 s after a slow `link` fault, a ping took 309 ms instead of 20 ms, or was dropped | A queue noticed a new rate only at its next packet |
| `send_to` stayed blocked for 16 s after a `bandwidth` fault of 2 s | The time of unblocking was computed at the fault's rate |
| 0 of 100 paced datagrams survived a burst loss of 50% | Bursts were drawn for the time of the send call |
| An ingress queue dropped 7% at 80% of its rate | A tick's arrivals entered it in the order of sending |
| A queue of 4 kB dropped every heartbeat for 7.5 s | It took an aggregate of 60 kB as one packet |

**Cause.** A queue was one time stamp. A packet passed all stages up to its arrival inside the send call, with future times.

**Fix.** A queue now holds its packets, and has one event, for its first. The gateway, routing, filters, the link and the faults
act when a packet leaves the preceding queue. A fault's start or end recomputes the departures, and a send buffer is released by
them. A packet keeps its exact time between ticks, so rounding does not accumulate over the three queues. That deleted the rules
for overtaking, the second list of departure times in the send buffer, and the guess of later queues' ECN state. Arrivals are
sorted before an ingress queue, and an aggregate that exceeds it is dropped. The first version split it instead. An independent
test showed that the trace then listed each part as the whole, both delivered and dropped, because all had one send event. It also
found that an `isolate` with `only` missed the ingress backlog, and that an outdated event postponed a deadlock; both are fixed.

Routing later had a trap: a packet for a service or a gateway would have been addressed to the incarnation at its departure,
and so have crossed a restart. Each host now records when its incarnations changed.

**Rejected.** The finder suggested a patch per symptom, such as recording outages and dropping on arrival. Each leaves the next
kind of change unseen.

**Cost.** User seconds for 3 million deliveries of an in-process echo load (500 clients, 10 servers, `opt-level = 3`), in three
alternating rounds on a heavily loaded machine. The new build also has the [gateway](bug-nat-gateway.md) and [clock](bug-tcp-clocks.md) fixes.

| Load | Before | After | Medians |
| --- | --- | --- | --- |
| UDP | 1.25, 1.31, 1.17 | 1.40, 1.28, 1.19 | Within the noise |
| TCP | 2.49, 2.07, 2.64 | 2.37, 3.32, 1.92 | Within the noise |
| UDP, 10 Mbit/s per link | 1.99, 1.80, 1.59 | 2.58, 2.41, 2.18 | +34% |
| UDP, 1 Gbit/s per server | 1.64, 1.76, 1.54 | 2.20, 2.05, 1.77 | +25% |
| UDP, a gateway per client | 2.05, 1.61, 2.38 | 2.91, 2.10, 2.44 | +19% |

**Tests.** In relaysim-tokio's `deployments` tests, `queues.rs` has each symptom. `queue_model.rs` compares every arrival with a
separate model under overlapping faults. Its mismatches during development were ties, such as a packet that exactly fills a
queue, so it has a tolerance and draws unequal rates. `overlapping_faults.rs` adds gateways and services, and passed 3,000 seeds.

## Consecutive faults emptied the queue

An independent fluid model still differed in 6 of 2,000 seeds, each time with an early datagram. In all six, one fault ended in the tick in
which another started.

In four, both limited the same queue. The end removed the limit, which sends the backlog at once, and only then did the successor start. A
test that lowers the rate in steps thus lost its queueing delay at each step. The starts and ends of `link` and `bandwidth` faults now reach their
queues together. An independent test showed that deferring only the ends is not enough: a start on another link of the host also updates them. Sorting those ends behind the starts was rejected: a generated fault is drawn after its tick's
other transitions, so a saved schedule would have had another order.

In the other two, a `hold` ended just before a `bandwidth` fault of the receiver. The schedule's order decides that tie, and the model
assumes the other order.

**Cost.** Two loads per instant. **Test.** `backlog_stays_queued_between_consecutive_faults` failed before.
