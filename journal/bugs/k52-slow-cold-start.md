# K52: a cold start on a slow link dropped commits

A model tester restored three of eight disks, and put the two holders behind a slow link. After 20 s a lagging server won, and 40 of 40 receipted ballots were gone.

**Cause.** The holders were elected, and stepped down while their followers caught up. Their later replies queued behind the slices, and a candidate considered only the replies of the last second.

**Fix.** Every server without a leader now polls for offers, and [fetches them](k53-transfer-without-timeout.md) before it votes. A candidate counts no voter that is over 64 entries behind,
so no election starts that the catch-up would end. Members wait 3 s before they poll, so an ordinary failover sends nothing new.

The report suggested keeping the leader in office meanwhile. We did not build that: a malicious follower could then hold a useless leader.

**Tests.** `test_cold_start_fetches_from_holders_behind_a_slow_link`, on a simulated uplink with one queue. On real processes the start took 117 s and lost nothing (one run).

**Cost.** A server that is behind needs about 3 s more. During an outage each server sends each peer one small message a second.
