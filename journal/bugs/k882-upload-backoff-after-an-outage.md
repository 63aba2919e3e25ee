# K882: an upload's backoff outlasted the grace

**Fixed.** A model tester argued it from the code, and a simulation confirmed it. The backoff is the same in 0.6.0, which was not run.

An outage began with about 5 s of the grace left, while a deposit's upload lacked its attestations. The member had left, and was uncounted after two of four lengths of the outage.

**Cause.** The grace stops during an outage, while the upload's backoff grows to 8 s. The grace then ended before the next retry.

**Fix.** In the grace, an upload that has seen an outage is repeated as soon as the ledger is live.

**Cost.** One further upload for each open batch and outage.

**Test.** `tests/simulation/test_upload_after_outage.py`.
