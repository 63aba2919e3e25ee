# K538: three tests expected peer clusters without a reserve

Three tests of `tests/trustee/test_repair.py` failed with "no result for every device within 120 s". A bisection found c5bceb40, the fix of [K534](k534-entries-without-shares.md).

**Cause.** The fixture fills the reserve, so that a test's 20 voters form peer clusters, and no trustee runs before the close. These tests then wipe every disk, and a mirror stores no deposit.
Before the fix, servers still relied on the lost reserve. Now twelve of the next 20 voters replace it, and the other eight are too few for a cluster. Only a set can count them, as in a new election.

| The 20 voters after the recovery | Proof | End of the cast | Counted |
| --- | --- | --- | --- |
| Before c5bceb40 | not needed | a receipt after 1 s | 20 |
| Now, without trustees until the close | within 3 s | none within 120 s | 20 |
| Now, with trustees from the recovery on | within 3 s | after 285 s, without a receipt | 20 |

The later receipts are a cost of that fix. The trustees delete the lost deposits only after five minutes.

**Fix, in the tests.** They required the behavior that K534 removed. They now refill the reserve first, and keep their 20 receipts, their timeout and every assertion.
`test_first_voters_after_a_restoration_from_a_mirror_are_counted` has the original workload. It requires a proof or a receipt for each voter, and all 40 ballots in the result.

| Option | Why not |
| --- | --- |
| Rely on the lost reserve again | Members with a proof stay uncounted (K534). |
| Delete the lost deposits sooner | A stopped trustee or server may still have them. |
