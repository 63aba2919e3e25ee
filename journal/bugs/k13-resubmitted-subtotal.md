# K13: a dropped subtotal counts again without evidence

- **Found by** a model review of 0.4.0, in the simulator. After a recovery from backups, a malicious server submits a dropped opening and subtotal again.
- **Cause.** Attestations are bound to the election key and the amendments, and a recovery changes neither. The evidence was lost with the disks.
- **Considered.** Binding attestations to the recovery would refuse that subtotal. But honest servers verified it, and its members hold receipts, so refusing it
  loses receipted ballots to spare an audit gap. We did not build it.
- **No fix.** Nobody has that evidence, so the ledger can only count the subtotal without it, or refuse receipted ballots. The ballots count once, and `verify` exits with 3 and names them. `test_subtotal_that_is_submitted_again_counts_only_with_evidence` in
  `tests/node/test_evidence_after_recovery.py` is expected to fail.
- **Cost.** None, since the product is unchanged.
