# K733: `postal count` confirmed totals that were not entered

- **Found by** a model tester. Two commands signed different totals of four ballots. Both printed "Entered 4 paper ballots".
- **Cause.** The command compared the published counts, which are empty for encrypted totals.
- **Fix.** `/v1/decisions` has the digest of the accepted entry, and the command requires f + 1 servers to report its own.
- **Test.** `test_count_succeeds_only_if_its_own_encrypted_totals_commit` in `tests/admin/test_postal_commands.py`.
- **Cost.** One more field, `paper_digest`. Of two commands with equal encrypted totals, the second now exits with 1.
