# K43: attack seeds required no receipt at the close

A model found it in our records: 91 of 3,000 seeds passed with 2,012 timely voters uncounted and no cause.

**Cause.** Only honest seeds called `count_lost_voters`, and any mark of exposure was an excuse.

**Change.** Every seed now gives each lost voter a [proved cause](k45-proved-excuses.md). An attack seed without a malicious server fails
if one has none. `--strict` does the same for all seeds.

**Open.** Of seeds 80000 to 80079, six failed with `--strict`. In four, 62 voters counted as exposed although they had not dealt in
such a cluster. In two, 38 voters were enough for a cluster but got none in the grace of 30 s. These are
[K22 and K23](k22-attacked-voters.md), so `--strict` is not the default. We attempted no fix of our own.

**Tests.** `test_voters_of_a_gateway_that_withholds_their_tickets_are_counted` is expected to fail, with the default grace.
A device cannot tell such a gateway from an empty lobby, and the last cluster forms without it.
