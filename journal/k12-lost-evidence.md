# K12: evidence whose holders are all lost

- **Found by** the independent check of 0.4.0, and shown on real processes by a model tester.
- **Fixed.** `keys prove-result` and `keys erase --record` accepted a record without evidence, so operators erased the keys with which a returning holder could start.
  They now compare every digest, and need `--allow-lost-evidence` (`tests/audit/test_key_erasure.py`). Surviving copies are found
  ([K59](k59-evidence-on-substitutes.md)), spread ([K60](k60-evidence-regions.md)) and reported ([K102](k102-missing-evidence-warning.md)).
- **Open.** If all five or six holders lose their disks within one repair, the ledger survives and that evidence does not. The count stands, and `verify` exits with 3.
  Devices erase their keys with the receipt, so nobody can produce it again. Only copies on as many servers as the ledger's quorum would close this, at about
  20 times the evidence traffic with 200 servers. That was not tried.
- **Test.** `test_evidence_survives_every_loss_of_disks_that_the_ledger_survives` in `tests/node/test_evidence_repair.py` is expected to fail.
