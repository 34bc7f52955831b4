# A replication client confirmed commits that a failover lost

Predicted by a review of the stack's election, and then reproduced: with `pg_receivewal --synchronous` connected and both
standbys cut off, the client printed 24 verdicts that were gone after the primary's death.

**Cause.** Without a standby, Patroni's strict mode sets `synchronous_standby_names` to `*`, which matches every replication client.

**Fix.** The strict mode is off, so Patroni removes the setting instead. An included file then supplies a name that nobody
has. During an upgrade the mode stays on until every member has that file. Refusing other clients in `pg_hba.conf` was rejected,
because it would break `pg_basebackup`.

**Cost.** After a promotion, commits wait until Patroni names a standby, which can take one more loop of 2 s.

**Test.** `running_standbys_replace_a_primary_that_had_excluded_them` now has such a client.

An independent test of this fix lost 33 of 90 verdicts again. Two members had resumed in a new etcd cluster, which lacked the third one's
mark, so they took the upgrade for unfinished, and also dropped TLS. Each disk now records the end of the upgrade.
`running_members_resume_without_the_third_after_they_lost_their_quorum` checks that.
