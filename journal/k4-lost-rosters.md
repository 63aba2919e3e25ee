# K4: a roster that reached only some members is lost in a crash

It was in our records. A model tester showed it by killing all servers with 10 of 20 rosters in flight: all 20 were lost.

**Cause.** Rosters were only in memory, and a member without one cannot sign `Dissolve`.

**Fix.** Outside heavy traffic, the coordinator fsyncs a roster before it sends it, waiting at most 0.25 s. Gateways [no longer](k125-share-on-disk.md) store their copies.
A successor fetches one as before. Each server has 256 rows for them, which hold public headers only.

**Test.** `test_roster_that_reached_half_of_its_members_outlasts_the_crash_of_all_servers`.

**Cost.** One fsync before each such roster, and about 6 MB of disk.

## Open

A roster that is delayed after its claim can find that too many members have dealt in another cluster. It then neither finishes nor dissolves.
A deal elsewhere proves that its join never releases here, but counting it as a `Dissolve` changes the proof that the ledger, both devices and the
verifier check. We did not attempt that. `test_members_of_a_roster_that_another_has_overtaken_are_counted` is expected to fail.
In heavy traffic, or if the coordinator stays down, a crash of every server with the roster still exposes its members, who then need companions.
