# K188: an upgrade forgot exposures that 0.4.0 had recorded

- **Found by** a model reviewer of the fix of [K19](k19-uncounted-exposures.md), on the ledger's rules. A coordinator's only abort marked 12 voters under 0.4.0, and none after a replay. No release had this bug.
- **Cause.** The new rule gives older open clusters the budget first. It also applied to clusters that 0.4.0 had run, which released their sums without a proof.
- **Fix.** A cluster that opened before the ledger's first entry of version 4 keeps the old rule at its abort. A coordinator that still has to certify it commits its roster first.
- **Test.** `test_ledger_without_proofs_keeps_its_exposures_despite_an_older_open_cluster` in `tests/ledger/test_exposure_proofs.py` failed before. The reviewer's test passes.
- **Cost.** One proof for each such cluster.
