# K254: two invented clusters marked a voter twice

- **Found by** a model, in attack seed 2100103 with `--large-election` at e7a1833: not every voter had a receipt after 900 s.
- **Cause.** After the first 1,000 ballots, a cluster needs no roster within its coordinator's budget ([K22](k22-attacked-voters.md)). Two servers each reserved the same 20 voters and let the cluster stall.
  Each voter then needed 20 companions, so a burst of 22 new voters counted one of them.
- **Fix.** A cluster that reserves a marked voter needs its `ExposureProved`, as the first 1,000 ballots do. Without it, no holder permits a release and the abort marks nobody.
  The rule applies only after the first entry of version 4, so ledgers of 0.4.0 keep their counts. A second model reviewed it for secrecy, by reading.
- **Tests.** `test_voters_of_two_invented_clusters_need_four_companions_each` in `tests/simulation/test_invented_clusters.py`, and `test_second_exposure_needs_a_proof_within_the_budget` in `tests/ledger/test_exposure_proofs.py`. Both failed before.
- **Cost.** One roster of about 25 KB in the ledger for each cluster with a marked voter. It is submitted with the opening. A server that spreads its budget of marks causes as many rosters.
- **Open**, as K22: the first mark, and marks by a roster of replayed joins.
