# K138: intact servers exited after a recovery of the close

- **Found by** a model reviewer who ran the [independent check](k49-independent-check.md). Three intact servers returned after the recovery, and exited as forked, with the only evidence.
- **Cause.** The first fix of [K10](k10-close-in-key-directory.md) kept nothing after the close, so the recovery dropped their decryption shares.
- **Fix.** The key directory also keeps every commit after the close.
- **Test.** `test_intact_servers_rejoin_a_ledger_that_was_recovered_after_the_result` in `tests/node/test_recovered_close.py`.
- **Cost.** Up to 4 MiB in the key directory, written off the event loop at each commit after the close.
