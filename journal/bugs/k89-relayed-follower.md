# K89: a follower without a link to the leader kept its roles

A model tester cut six of the leader's links among 20 servers. Most casts took over 8 s, and with a short grace up to 61 voters were lost.

**Cause.** Relayed acknowledgements kept such a follower live, but it submits its entries directly. The leader also drew it as a relay.

**Fix.** The leader probes each relayed follower every 2 s. One that does not answer for 1.5 s is neither live nor a relay. If the quorum needs it, the leader steps down, as it does in a cluster without relays.

That alone still left 8 to 52% of the casts over 8 s, in three runs. Clusters stalled in the 3.5 s before the detection, and the lobby then kept companions for them.
An entry that is in no round after 0.6 s now also travels with the next acknowledgement, through a relay. In two runs, no cast then took over 4 s.

**Tests.** `tests/consensus/test_leader_links.py`.

**Cost.** The leader of 200 servers sends and receives 100 more small messages a second.
