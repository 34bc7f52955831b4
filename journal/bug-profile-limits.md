# Generated faults broke their own limits

Found by the independent tests of fault injection and of the network.

**With several profiles, delayed packets arrived in the quiet periods** (37 of 1,000 seeds with three). Each profile limited its
own delays, but those of all profiles add up. Each now records the delays of the others too.

**A `link` fault made a link of 100 ms take 1 ms.** It degraded one direction of one pair, and applied that to both directions
and to all peers of a domain. It now takes the worse of each setting from both directions, and a domain's fault covers only the
peers with equal links. The drawn reordering, duplication or burst loss could also replace a worse one, and is merged in the same
way. A link per direction would be exact, but changes the schedule's format and a public enum. The cost is that the better
direction is degraded more than was drawn.

**A host named `!a` or `" d"` panicked a profile**, which lists hosts in patterns. Such a character is now listed as `?`, and only an
ambiguous name is a usage error. The first fix refused them all, which broke a working test with a comma in a name.

Tests: `profile_limits.rs` in relaysim-tokio's `deployments` tests.

**A request over TCP took 350 s, where the manual derived 80 s.** The model is right: TCP's backoff reaches 120 s and skips quiet
periods of 20 s, as on Linux. Quiet periods long enough for it would leave a run of 10 minutes almost without faults. The manual
now says that this backoff counts, and how to bound it. With a timeout of 2 s per attempt, the finder's 5,000 seeds passed.
So did 1,000 seeds with a `TCP_USER_TIMEOUT` of 5 s. `recovery.rs` checks both remedies on a seed that fails without them.

A second check derived the TCP result from Linux's rules. From 200 ms, retransmissions leave after about 25, 51 and 102 s, so from the
first of those on, each gap exceeds a quiet period of 20 s, and two losses exceed 80 s. Of 1,000 seeds, 9 exceed the bound without a timeout, and none
with an attempt timeout of 2, 10 or 19 s, or a `TCP_USER_TIMEOUT` of 5, 10 or 19 s. `recovery.rs` runs four of those on 101 seeds.
