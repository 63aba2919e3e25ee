# K32: sabotage that no suspension covers

- **Found by** model reviews of 0.4.0. We reproduced one kind on the ledger's rules: a coordinator reserves 50 voters and counts 10, sixteen times, and is not suspended.
- **Cause.** Only an abort raises a score, and only those of the lobby and the first coordinator.
- **Tried and undone.** A score of 1 for a cluster with surplus reservations. A ledger of ten clusters with one dropout each then replayed to 76 ballots instead of 190.
- **Considered, not built.** The scores decide the verdict `suspended`, so any new score changes the verdicts of stored ledgers, and needs a new entry version. Surplus reservations also look like dropouts, so voters could have
  honest servers suspended. Dropped tickets and rosters leave no entry to score.
- **Fixed: surplus reservations.** The roster tells them from dropouts. A gateway whose roster lacks a reserved voter submits it as `ExposureProved`, which suspends the coordinator that signed the opening.
  No stored ledger has that entry, so no verdict changes. `tests/simulation/test_surplus_reservations.py` failed before. Each gateway decodes each of its rosters once more.
- **Fixed: a cluster that ended before that proof.** Holders now give no [permit](k19-uncounted-exposures.md) for a release until it is committed, and the ledger refuses an earlier proof of the set.
  An honest successor submits it itself. That costs such a cluster one commit. `test_cluster_cannot_end_before_the_proof_of_its_surplus` failed before.
- **Open.** Accomplices, and clients of 0.4.0 on the coordinator's own gateway, release without permits. So `test_coordinator_that_keeps_reserving_surplus_voters_is_suspended` in `tests/ledger/test_suspension_rules.py` is expected to fail.
  A dropped ticket or roster, and a successor's stall, look like lost messages and dropouts, so no proof of them exists.
  In `tests/simulation/test_unscored_sabotage.py`, a server delays four batches of voters by about 25 s each, by dropping tickets or rosters. That it is suspended is an expected failure.
  `test_stalled_cluster_suspends_its_first_coordinator_and_not_the_successor` asserts that a successor goes unscored.
