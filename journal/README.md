# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code at
its time, so it can be out of date. The [manual](../README.md#manual) describes today's product.

For an overview, read [where the time goes](where-the-time-goes.md), [how shards synchronize](shard-synchronization.md),
[the farm's scheduler](range-scheduler.md) and [the night of 50,000 seeds](full-night.md). The files `bug-*.md` each record one bug, and are not listed here.

| Topic | Entries |
| --- | --- |
| Ordering and determinism | [scheduling-and-random-streams](scheduling-and-random-streams.md), [run-queue](run-queue.md), [per-host-order](per-host-order.md), [turn-order](turn-order.md), [event-queue](event-queue.md), [task-deadlines](task-deadlines.md), [trace-hash](trace-hash.md), [hash-chains](hash-chains.md), [core-layers](core-layers.md) |
| The guard | [guard-interposition](guard-interposition.md), [guard-layers](guard-layers.md), [instruction-traps](instruction-traps.md), [machine-dependent-values](machine-dependent-values.md), [allocator](allocator.md), [unsimulated-calls](unsimulated-calls.md) |
| tokio, std and threads | [tokio-facade](tokio-facade.md), [tokio-runtimes](tokio-runtimes.md), [cooperative-budget](cooperative-budget.md), [std-facade](std-facade.md), [socket-facades](socket-facades.md), [blocking-calls](blocking-calls.md), [thread-pools](thread-pools.md), [cpu-time](cpu-time.md), [preemption](preemption.md), [preemption-points](preemption-points.md), [preemption-phantoms](preemption-phantoms.md) |
| Processes and their state | [statics](statics.md), [statics-detection](statics-detection.md), [relocated-statics](relocated-statics.md), [lazy-static-reads](lazy-static-reads.md), [dead-destructors](dead-destructors.md), [dead-process-memory](dead-process-memory.md), [simulator-tables](simulator-tables.md), [host-clocks](host-clocks.md), [uptime](uptime.md), [programs](programs.md), [locked-releases](locked-releases.md), [file-system](file-system.md), [disks](disks.md) |
| The network | [network-model](network-model.md), [network-host-independence](network-host-independence.md), [deployments](deployments.md), [recorded-links](recorded-links.md), [udp-offload](udp-offload.md), [tcp-stack](tcp-stack.md), [tcp-congestion](tcp-congestion.md), [simulated-redis](simulated-redis.md) |
| Fault search | [fault-profile](fault-profile.md), [fault-search](fault-search.md), [fault-triggers](fault-triggers.md), [edge-guards](edge-guards.md), [planted-bug](planted-bug.md), [log-observation](log-observation.md) |
| Shards | [shard-synchronization](shard-synchronization.md), [shard-assignment](shard-assignment.md), [shard-rounds](shard-rounds.md), [shard-waiting](shard-waiting.md), [shard-pauses](shard-pauses.md), [shard-targets](shard-targets.md), [shared-state-detection](shared-state-detection.md), [monitors](monitors.md), [shards-on-farm-machines](shards-on-farm-machines.md) |
| The build | [shadow-workspace](shadow-workspace.md), [asking-cargo](asking-cargo.md), [build-profile](build-profile.md), [compiler-settings](compiler-settings.md), [profile-guided-builds](profile-guided-builds.md), [build-time](build-time.md), [build-retention](build-retention.md), [installation](installation.md) |
| Campaigns and the ledger | [campaign-ledger](campaign-ledger.md), [campaign-crate](campaign-crate.md), [range-scheduler](range-scheduler.md), [verdict-batches](verdict-batches.md), [ledger-identity](ledger-identity.md), [ledger-limits](ledger-limits.md), [ledger-overlap](ledger-overlap.md), [ledger-targets](ledger-targets.md), [run-protocol](run-protocol.md), [run-timeout](run-timeout.md), [fork-server](fork-server.md), [failure-cost](failure-cost.md), [input-limits](input-limits.md) |
| The farm | [farm-throughput](farm-throughput.md), [farm-fault-handling](farm-fault-handling.md), [farm-waiting](farm-waiting.md), [admission-control](admission-control.md), [run-images](run-images.md), [trials](trials.md), [one-store](one-store.md), [old-disks](old-disks.md), [default-tls](default-tls.md), [farm-assumptions](farm-assumptions.md), [etcd-cluster-token](etcd-cluster-token.md) |
| Debugging and reports | [shrinking](shrinking.md), [wide-search](wide-search.md), [branches](branches.md), [snapshots](snapshots.md), [trace-regeneration](trace-regeneration.md), [replay-diagnosis](replay-diagnosis.md), [task-lists](task-lists.md), [tls-secrets](tls-secrets.md), [automatic-diagnosis](automatic-diagnosis.md), [regression-checks](regression-checks.md), [cause-history](cause-history.md), [cause-sites](cause-sites.md), [value-comparison](value-comparison.md), [paired-comparison](paired-comparison.md) |
| Speed: measurements | [where-the-time-goes](where-the-time-goes.md), [one-core-limits](one-core-limits.md), [production-cliffs](production-cliffs.md), [untuned-programs](untuned-programs.md), [benchmark-harness](benchmark-harness.md), [baseline](baseline.md), [release-speed](release-speed.md), [cost-of-fixes](cost-of-fixes.md) |
| Speed: changes | [speed](speed.md), [turn-speed](turn-speed.md), [network-fast-path](network-fast-path.md), [network-cliffs](network-cliffs.md), [arrival-sort](arrival-sort.md), [fine-resolution](fine-resolution.md), [video-speed](video-speed.md), [quic-speed](quic-speed.md), [fast-cryptography](fast-cryptography.md), [tcp-speed](tcp-speed.md), [tcp-proxy-speed](tcp-proxy-speed.md), [tcp-data-blocks](tcp-data-blocks.md), [channel-storage](channel-storage.md), [large-block-reuse](large-block-reuse.md), [thread-switches](thread-switches.md), [inspection-speed](inspection-speed.md), [dead-block-templates](dead-block-templates.md) |
| Speed: prefetching | [prefetch-hint](prefetch-hint.md), [access-history](access-history.md), [working-set-prefetch](working-set-prefetch.md), [flow-state-prefetch](flow-state-prefetch.md), [hash-table-prefetch](hash-table-prefetch.md), [process-prefetch](process-prefetch.md), [load-history](load-history.md) |
| Checks of the product | [full-night](full-night.md), [sharded-night](sharded-night.md), [farm-limit](farm-limit.md), [thousand-machine-campaign](thousand-machine-campaign.md), [farm-fault-check](farm-fault-check.md), [farm-simulation](farm-simulation.md), [ledger-check](ledger-check.md), [promise-check](promise-check.md), [shards-and-preemption-check](shards-and-preemption-check.md), [diagnosis-and-preemption-check](diagnosis-and-preemption-check.md), [verdict-and-hash-check](verdict-and-hash-check.md), [first-release-check](first-release-check.md), [compatibility-check](compatibility-check.md), [manual-check](manual-check.md), [debugging-trial](debugging-trial.md), [missed-bugs](missed-bugs.md), [published-crates](published-crates.md), [third-party-examples](third-party-examples.md), [continuous-integration](continuous-integration.md) |
