# K237: a set of 0.4.0 got no permits after an upgrade

- **Found by** a model tester, on real processes. Our [permits](k19-uncounted-exposures.md) caused it.
- **Shown as** a cluster that stalled after an upgrade and exposed its 20 members. Near the close, 16 stayed uncounted.
- **Cause.** Release 0.4.0 counted at most one exposure, so it proposed a set that the new counts forbid. The successor waited for permits that no holder would sign.
- **Fix.** A successor applies the holders' rule to a recovered set, and dissolves the cluster if it fails. That also covers a malicious predecessor's set, and one whose opening a recovery dropped.
- **Cost.** Those members need another cluster.
- **Test.** `test_successor_dissolves_a_set_that_no_holder_permits` in `tests/simulation/test_skipped_proofs.py` failed before.

## After the releases

A second model tester upgraded after the members had released. They could not dissolve, so the cluster aborted and exposed them; 16 of 20 stayed uncounted when traffic stopped.

- **Fix.** A member's release always has the same ciphertexts, so repeating it reveals nothing. A device that has released now needs no permits, and a gateway verifies none for a client of 0.4.0
  that has told it so. If `t` members of a cluster from before the upgrade have released, the successor collects those releases again.
- **Rejected.** Holders could permit such a cluster by the capped counts of 0.4.0. A malicious coordinator could then obtain a new sum that today's rule forbids.
- **Rerun**, on real processes with servers and clients of 0.4.0. A member of two aborted clusters cast on a third device with 12 others, and the servers were upgraded after the releases.
  All 13 had receipts 10 s after the restart. Without the fix, all 13 were excluded after 157 s.
- **Tests.** `test_successor_finishes_an_unbalanced_set_that_was_already_released` and, for all three devices, `test_certificate_without_permits_only_repeats_a_release` failed before.
  `test_false_claims_of_releases_yield_no_first_release` guards the rule.
- **Cost.** None. No frame changes.
- **No fix** if the upgrade falls between the releases, so that `t - 3` to `t - 1` members have released. Too few are left to dissolve, and finishing needs a first release of a forbidden set.
  `test_successor_obtains_no_further_release_of_an_unbalanced_set` requires that abort, so the first test is expected to fail with 7 releases of 11.
