# K4: a roster that reached only some members is lost in a crash

It was in our records. A model tester showed it by killing all servers with 10 of 20 rosters in flight: all 20 were lost.

**Cause.** Rosters were only in memory, and a member without one cannot sign `Dissolve`.

**Fix.** The coordinator fsyncs a roster before it sends it, waiting at most 0.25 s. Its standby verifies the joins and stores a copy, since the coordinator may stay down.
Our first version stored nothing in heavy traffic, which may end with the crash. Gateways [no longer](k125-share-on-disk.md) store their copies.
A successor fetches one as before. Each server has 256 rows for them, which hold public headers only.

A roster that was delayed after its claim could also find its members in another cluster, and then neither finished nor dissolved. Its coordinator now cancels it
unless the ledger shows a confirmation quorum of them as free.

**Tests.** `test_roster_that_reached_half_of_its_members_outlasts_the_crash_of_all_servers`, `test_partly_sent_roster_is_on_two_disks` and
`test_members_of_a_roster_that_another_has_overtaken_are_counted`.

**Cost.** One fsync before each roster, a second verification of its joins, and about 6 MB of disk.

## Open

Two overlapping rosters that are sent within one commit, both without a valid claim, still expose the members of one. The last test is expected to fail with a delay of 0.05 s.
A device could sign `Dissolve` for a second roster, but its gateway relays only one cluster, and we did not build that.
A server stores at most 32 rosters a second, about the whole planned peak, and a later roster can replace an open one's row.
