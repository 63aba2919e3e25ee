# K4: a roster that reached only some members is lost in a crash

It was in our records. A model tester showed it by killing all servers with 10 of 20 rosters in flight: all 20 were lost.

**Cause.** Rosters were only in memory, and a member without one cannot sign `Dissolve`.

**Fix.** The coordinator fsyncs a roster before it sends it, waiting at most 0.25 s. Its standby verifies the joins and stores a copy, since the coordinator may stay down.
Our first version stored nothing in heavy traffic, which may end with the crash. Gateways [no longer](k125-share-on-disk.md) store their copies.
A successor fetches one as before. Each server keeps its last 256, which hold public headers only. Our first version selected the row by a byte of the cluster ID,
and had one rate limit for all senders: 101 of 140 rosters survived, against all now (`test_roster_store.py`).

A roster that was delayed after its claim could also find its members in another cluster, and then neither finished nor dissolved. Its coordinator now cancels it
unless the ledger shows a confirmation quorum of them as free.

**Tests.** `test_roster_that_reached_half_of_its_members_outlasts_the_crash_of_all_servers`, `test_partly_sent_roster_is_on_two_disks` and
`test_members_of_a_roster_that_another_has_overtaken_are_counted`.

**Cost.** One fsync before each roster, a second verification of its joins, and about 6 MB of disk.

## Two rosters for one join

Two overlapping rosters within one commit, both without a valid claim, exposed the members of one. A gateway now sends a seated device a `DeclineRequest` for the second roster, and the device signs its `Dissolve`.
That statement is true, since an attempt's seat never changes, and the quorum is the same. In 12 simulated races, 91 voters were lost before, and none with the prototype of this fix.

**Tests.** The last one above, `test_decline.py`, `test_second_rosters.py` and the page's vectors.

**Cost.** A new frame in wire version 5. Each server can make a seated device sign once more on each connection.

## Open

Devices of wire version 4 get no such request, which is an expected failure in `test_second_rosters.py`. A server stores at most 32 rosters a second from one sender, about the planned peak of all servers together.
Without that limit, one peer could saturate the ledger's disk. That case of `test_roster_store.py` is expected to fail.
