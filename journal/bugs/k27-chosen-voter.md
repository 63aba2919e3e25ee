# K27: a server delays a chosen voter

- **Found by** the simulator. We reproduced it: after one invented cluster, a voter has no receipt within a minute of steady traffic.
- **Cause.** A reservation needs no join, and the ledger cannot tell an invented cluster from one whose sum was released.
- **Tried and undone.** A device leaves a gateway that claims a queue after 45 s instead of 200 s. At five times capacity, 400 devices then opened 982 connections,
  and both cases of the overload scenario failed.
- **Fix.** The leader asks every live server for the roster of a cluster that is 10 s old. If none shows the reserved voters' signed joins within 10 s, although the first coordinator is live,
  it requests the abort (`node/coordinator/roster_check.py`). The voter is free after 20 s, not 60 to 150 s. The abort's consent and marks are unchanged.
  Clusters from before the leader's start are exempt, since a restart may have lost their rosters.
- **Cost.** One request to all servers, and 20 signatures on the leader, for each stalled cluster.
- **Tests.** `test_chosen_voter_is_counted_within_a_minute_in_steady_traffic` now passes. `test_invented_clusters.py` requires that a real cluster still waits for its members.
- **Open.** A roster of replayed joins passes the check, which is an expected failure there. The abort can still [mark the voter](k22-attacked-voters.md), and a malicious leader makes no such request.
  The 20 s, which a new leader restarts, can use up a grace of 30 s, as in seed 510082: `test_voters_of_a_cluster_that_is_invented_in_the_grace_are_counted` is expected to fail.
  An earlier consent to the abort of an unproved cluster would stay valid after its proof, and so could expose its members.
  A gateway can still claim a queue, which is the expected failure of `test_voter_leaves_a_gateway_that_withholds_its_ticket` in `test_lying_gateway.py`.
