# K762: an honest leader never serves a device that reaches no other server

**Open, no attempt.** A model tester found it on 0.6.0's processes, with seven servers in one region and a firewall that left one member only the leader. The command stayed at "connecting" for the 90 s observed.

While any server reports load, `LoadControl.select_referral` refers every Open away from a leader or an endorser that other servers can spare. A device cannot say that it has failed to reach them, and without a Welcome it has no election key.

Either the Open states that a referral has failed, or the Welcome precedes the referral. Both change load control, so they need a run in an overload.

Test: `tests/simulation/test_leader_load.py::test_device_that_reaches_only_one_server_gets_a_proof`, a strict expected failure for the leader.
