# The stack's etcd token, its peer option and Patroni's releases

A review compared `deploy/replicated-stack.sh` with the source and release notes of etcd and Patroni.

**Cluster token.** etcd derives a member's ID from its peer URL and `--initial-cluster-token`, and the cluster's ID from those. The script creates a new cluster after each
loss of the quorum, always with the default token: a test read the same cluster ID before and after. A member of the old cluster that resumes from a pause could then exchange
Raft messages with the new one. The difficulty is that the members must agree on a new token while they have no etcd.

| Option | Judgement |
| --- | --- |
| The current minute | The stack depends on no clock |
| A counter on the disk | Disks can be old or empty |
| One member starts alone, and the others join | Each side of a partition would have a quorum |
| A random token, published in the members' names | **Built** |

A cluster without a quorum already answers `GET /members` on its peer port, and none of its members has a client URL. A member adopts the smallest such token. Otherwise it draws
one, after 2 s per index, so that simultaneous starts rarely compete. If two pending clusters meet, as after a partition, the one with the larger token restarts. It waits the
usual 23 s again, because it can have gained a quorum between the check and the kill. That is the cost: recovery from a long partition takes up to 25 s more.
A token repeats only if one member stayed pending, and cut off, for the whole life of a cluster with that token.

**Peer option.** 3.4 and 3.5 know only `--experimental-peer-skip-client-san-verification`, 3.6 both names, and 3.7 only the one without the prefix. An unknown environment
variable is only a warning, so 3.7 would have refused peers with another source address. The script now asks `etcd --help`. That is tested with a mock; only 3.4 has really run.

**Patroni.** 3.1.2 and 4.0.6 fixed inconsistencies between the `/sync` key and `synchronous_standby_names`, 4.0.6 and 4.0.7 stale etcd data, and 4.1.6 stale synchronous state after a demotion.
The script requires 4.1.6 or a later 4.1. 5.0.0 changes strict mode and has not been tested. Its notes name one more fix, for the moment when `synchronous_standby_names` changes from empty
to non-empty; the script's default for that setting is never empty.

**Open.** Run the stack's tests with Patroni 5 and etcd 3.7.
