# K12: evidence whose holders are all lost

- **Found by** the independent check of 0.4.0, and shown on real processes by a model tester.
- **Fixed.** `keys prove-result` and `keys erase --record` accepted a record without evidence, so operators erased the keys with which a returning holder could start.
  They now compare every digest, and need `--allow-lost-evidence` (`tests/audit/test_key_erasure.py`). Surviving copies are found
  ([K59](k59-evidence-on-substitutes.md)), spread ([K60](k60-evidence-regions.md)) and reported ([K102](k102-missing-evidence-warning.md)).
- **More copies.** Five or six holders are fewer than the disks that a large ledger may lose. After the commit, `n - Q + 1` servers now fetch a further copy, so that every
  quorum has one: 98 of 200. They get no substitutes. Small deployments, whose holders are that many, are unchanged.
- **Cost.** With 96 servers on 32 cores at 20,000 ballots a minute, in three alternating runs, server CPU for each ballot rose from 45.2-46.5 ms to 49.1-50.0 ms, and p50 from
  0.95-0.96 s to 0.99-1.00 s. Each server stores about half of all evidence, instead of 3% with 200 servers.
- **No fix.** Evidence is lost if all holders lose their disks before those copies exist, or in a recovery from under a quorum of disks. Devices erase their keys with the receipt,
  so nobody can produce it again. Only a receipt that waits until every server has the evidence would close both, and then one failure would stop voting. The count stands,
  and `verify` exits with 3.
- **Tests.** `test_evidence_survives_every_loss_of_disks_that_the_ledger_survives` in `tests/node/test_evidence_repair.py`. `test_counted_subtotal_verifies_after_a_recovery_from_one_disk` is expected to fail for a disk without a copy.
