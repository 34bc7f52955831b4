# Four faults and links acted at the wrong time or place

An independent test of the network found them. The first two were regressions.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a one-way link of 0 to 40 ms and 5 Mbit/s, 118 of 400 seeds were `nondeterminism` | A generated `link` fault merged it with the other direction into 1 to 40 ms, which needs a finer resolution. Only the run with the saved schedule got that | The merged minimum is at least 5 ms, or the end of the range that started at zero |
| A `power_loss` without delay panicked with `invalid key`, in 87 of 200 seeds | It freed the TCP sockets before the cancelled polls had returned, and one of those dropped a stream | The kill frees them. The interface is already down |
| Behind a NAT, a stream to a service stalled forever | The segment size came from the member that the untranslated flow would select | The lookup of a path's MTU applies the source's translation, which exists when the SYN is answered |
| With a filter that passes everything, a `loss` without delay dropped an earlier packet | Packets waited for their filters until all tasks were idle | The filters also run before each start or end of a fault |

A second independent test found that such a filter ran while a preempted poll held a lock, so its `try_lock` failed in 66 of 200 seeds. In an
instant that has had a preemption, the filters again wait until all tasks are idle. The bug is open there
(`fault_without_delay_spares_a_filtered_packet_after_a_preemption`).

**Cost.** Such a generated link has a minimum latency up to 5 ms higher. A filter can run while tasks are runnable. Before its mapping exists, a
flow still gets the MTU of a guessed member, which can only shorten a connection's segments.

**Tests,** in relaysim-tokio's `deployments`: `generated_link_needs_no_finer_resolution_than_its_run`,
`cancelled_poll_can_drop_its_stream_after_a_power_loss`, `segments_from_behind_a_translation_fit_the_link_of_their_member` and
`fault_without_delay_spares_an_earlier_packet_that_has_a_filter`.
