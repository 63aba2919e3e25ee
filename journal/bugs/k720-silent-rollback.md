# K720: without a quorum, commands were silent about a rollback

A model tester let four rolled-back servers close, and stopped one. `result`, `export`, `verify` and the certificate showed 12 of 32 ballots without a remark, beside the checkpoint that proved the loss.

**Cause.** Only a quorum compared the checkpoint, and no answer counted as no rollback.

**Fix.** The check has three outcomes, and every command warns of "unknown". `result` and `export` compare the checkpoint with the downloaded ledger, and exit with 3 unless that accounts for it.
`export` then adds it to the record as `saved-checkpoint.json`, so `verify` exits with 3 and each auditor's certificate has the same warning. `require_no_rollback` refuses an irreversible step in either case.

**Rejected.** Letting `verify` look beside the record: only the officer has that file, so the certificate would not be reproducible. A checkpoint beyond the ledger's end cannot be compared offline, so the certificate says "may".

**Tests.** `test_saved_checkpoint_is_compared_with_the_ledger_without_a_quorum`, and `tests/audit/test_unchecked_parts.py`.

**Cost.** Without a quorum, `result` may download the ledger. The record has an optional file, and the certificate an optional field. A ZIP archive that a server builds has no saved checkpoint.
