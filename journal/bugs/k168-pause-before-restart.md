# K168: a restarted server blamed its leader for an earlier outage

A model tester saw one restarted server alone suspect the leader. In a bare quorum that is an outage. The simulation reproduces it.

**Cause.** A new process counted every recorded outage as its leader's first pause, and so the next one as the second.

**Fix.** It ignores outages that ended before its start. **Test.** `test_restarted_server_does_not_blame_the_leader_for_an_earlier_outage`. **Cost.** None.
