# K39: a recovery made a new election key

- **Found by** a model, by reading. After a recovery from logs before the opening, servers would refuse every ballot of a page with a pinned key.
- **Cause.** Only the data directories held the entries of the key generation.
- **Fix.** The key directory keeps the ledger's opening with a certificate, as it keeps [the close](k10-close-in-key-directory.md). A consenting server appends it if no peer offers it.
- **Test.** `test_recovery_from_logs_before_the_opening_keeps_the_election_key` in `tests/node/test_recovered_close.py`.
- **Cost.** Up to 4 MiB in the key directory, written off the event loop at the opening.
