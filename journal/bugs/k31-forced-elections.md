# K31: malicious followers force leader elections

Known from the simulation, the independent check and models' reviews.

**Reduced: claims of a later term.** Each peer had its own doubling interval, although one election serves every claim. After a peer's first claim, all now share one interval of up to 256 s.
Test: `test_claims_of_several_servers_share_one_limit`. The cost: under attack, an honest server that is ahead for the second time waits up to 256 s to follow the leader.

**Fixed: reporting a real downtime in parts deposed honest leaders.** A leader now answers only for pauses that lie after its first.
Test: `test_follower_that_reports_an_old_downtime_in_parts_deposes_no_leader`.

**Fixed: after one honest preemption, `f` followers deposed the leader.** The simulation showed it with five servers. One preempted honest coordinator made the followers' own preemptions count in every later interval.
Each failed interval now needs one more preemption outside the `f` most preempted coordinators, so deposing takes five without a successful interval between them.
Test: `test_one_honest_preemption_does_not_let_a_follower_depose_the_leader`. The cost: in nine simulated runs with 5 to 21 servers and few voters, a leader that preempts every cluster stayed 20 s longer in one (280 s), and equally long in the others.

**Open.** Claims still force some elections, which the same leader wins. An honest server that voted for a failed candidate has no proof of its term, and ignoring it would exclude it for good. The first test has this expected failure.

**Failed attempt.** The leader ignored claims while more than a quorum was live. With four liars among 21 simulated servers, the elections in 120 s fell from 7 to 0, and the time without a live quorum from 1.05 s to 0.
But an honest server in a later term was still not live after 300 s. That follows an ordinary failed election, and is worse than one short election in 256 s.
Signed pre-votes could prove a term. We did not build them: terms that earlier releases stored have no such proof.
