# The replicated stack ordered diverged logs by the system time

Predicted by an independent test of the stack, and listed as a known issue. Reproduced with libfaketime in the members' processes.

**Symptom.** The clocks were a day ahead during one election. The stack was then restored from earlier copies, and ran a campaign.
When one disk of that election returned during a restart of all members, it won, and the campaign's 107 printed verdicts were gone.

**Cause.** A term was the system time of its election, and positions compared the last term as a number.

**Fix.** A term has a random ID, and names the members that were declared lost or ignored. A position lists the system
identifier and all terms. A log supersedes another only if its list continues the other's, and the other ends before the next
term or was excluded from it. Other logs have no order, and the members wait for `declare-lost`. That command now also
holds for a member that runs and waits, which used to overwrite it within 2 s. Two current members of three still need no operator.

| Option | Why not |
| --- | --- |
| A counter | A restore discards the count. The two histories are symmetric, so nothing on the disks can order them |
| Any log that continues another's terms | It was the first attempt. If a restore is reverted on two members, the third one's disk would discard their verdicts |
| The history of the majority | Restoring each member's newest copy can give two old disks and one current one |
| The last term in etcd | etcd keeps nothing across the restart in which the disks meet |

**Cost.** After a restart of all members with a disk from before a restore or a rebuild, the farm waits for an operator. So it does
if a winner died before any standby had followed it, and returns only during a later comparison. With a running primary, such a disk
rejoins as before.

**Tests.** `logs_that_diverged_at_a_restore_are_not_ordered`. `disk_from_before_a_rebuild_rejoins_and_keeps_its_database` expected the
order by time. It now asserts the wait, declares the member lost, and asserts the same winner and verdicts.

Steps of an hour in either direction, on a standby, on the primary and on all members, each followed by the primary's power loss,
lost nothing before or after this change. The timeout of `wait` now uses the uptime too.
