# K237: a set of 0.4.0 got no permits after an upgrade

- **Found by** a model tester, on real processes. Our [permits](k19-uncounted-exposures.md) caused it.
- **Shown as** a cluster that stalled after an upgrade and exposed its 20 members. Near the close, 16 stayed uncounted.
- **Cause.** Release 0.4.0 counted at most one exposure, so it proposed a set that the new counts forbid. The successor waited for permits that no holder would sign.
- **Fix.** A successor applies the holders' rule to a recovered set, and dissolves the cluster if it fails. That also covers a malicious predecessor's set, and one whose opening a recovery dropped.
- **Open.** A second model tester upgraded after the members had released. They cannot dissolve, so the cluster aborts and exposes them; 16 of 20 stayed uncounted
  when traffic stopped. No attempt was made. `test_successor_finishes_an_unbalanced_set_that_was_already_released` is expected to fail.
- **Cost.** Those members need another cluster.
- **Test.** `test_successor_dissolves_a_set_that_no_holder_permits` in `tests/simulation/test_skipped_proofs.py` failed before.
