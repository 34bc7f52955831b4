# The stack's etcd answered anyone

Known from the manual, and confirmed by an independent test of the stack: `etcdctl get` worked from a worker's host. Whoever
writes to etcd controls PostgreSQL's settings, and so the builds that workers execute.

**Fix:** both ports of etcd require client certificates. Each member derives one Ed25519 key from the stack's password, and signs
its own authority and certificate with it, so there is no new secret to distribute.

etcd's password authentication was rejected. It leaves the peer port open to forged Raft messages, and each new cluster would
be open until a member had enabled it.

**Upgrade:** a member whose disk is from the previous script joins the cluster without TLS, and marks itself in it. Once all are
marked, that cluster no longer counts as a quorum, so the members start a new one and compare their logs. No other disk ever
falls back to plain HTTP.

**Cost:** the members need openssl, and `etcdctl` needs three more options. Under load, the three restarts of an upgrade paused
verdicts for 15, 0.3 and 45 s, and lost none. PostgreSQL's and Patroni's ports still have a password, but no TLS.

**Test:** `upgrade_under_load_applies_the_settings_and_requires_credentials`, which counts six open ports before and none after.
