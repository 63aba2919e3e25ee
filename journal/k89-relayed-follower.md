# K89: a follower without a link to the leader kept its roles

A model tester cut six of the leader's links among 20 servers. Most casts took over 8 s, and with a short grace up to 61 voters were lost.

**Cause.** Relayed acknowledgements kept such a follower live, but it submits its entries directly. The leader also drew it as a relay.

**Fix.** The leader probes each relayed follower every 2 s. One that does not answer for 1.5 s is neither live nor a relay. If the quorum needs it, the leader steps down, as it does in a cluster without relays.
Routing the submissions was not built: the server would still have been drawn as a relay, and routes through the leader would still end at it.

**Tests.** `tests/consensus/test_leader_links.py`.

**Cost.** The leader of 200 servers sends and receives 100 more small messages a second. Clusters that open in the 3.5 s before the detection still stall once.
