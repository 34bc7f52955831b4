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
verdicts for 15, 0.3 and 45 s, and lost none.

**Test:** `upgrade_under_load_applies_the_settings_and_requires_credentials`, which counts six open ports before and none after.

## PostgreSQL and Patroni had no TLS

Patroni sends the password with each request to another member, and a listener could derive etcd's key from it.

**Fix:** both ports require TLS, and members verify each other. A member marks itself in etcd at each start, and all restart
Patroni with TLS once every member is marked or declared lost. A coordinator's URL is unchanged, since it prefers TLS.
`environment` also prints the root certificate as `RELAYSIM_LEDGER_CA`; a path would not survive being copied to another machine.
It omits that, with a warning, while a member has no TLS. The server's certificate is signed by an intermediate P-256 key,
because libpq's channel binding needs a signature with a digest, which Ed25519 lacks.

**Cost:** health checks of Patroni need HTTPS. sqlx reads the system's roots for each verified connection, so an unoptimized
coordinator starts with 1.1 s of CPU time instead of 0.74 s; with two crates optimized, it takes 0.55 s. Under load, the three restarts paused verdicts for 2.2, 0.3 and 65 s, and for 3.1, 2.4
and 17 s if etcd already had TLS. The same test now counts the ports without TLS, and starts a coordinator with another root.

**With TLS, no stack formed from host names** if Python had pyOpenSSL without `idna`. The control of an earlier test showed it. Patroni's
etcd client uses pyOpenSSL whenever it can import it, so the script now hides that module.
