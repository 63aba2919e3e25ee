# K831: `postal mark` reported a missing deposit as an online vote

- **Found by** a model tester. After a recovery from a mirror, the helpdesk said that the servers had not found a deposit. `postal mark` said "Already voted online".
- **Cause.** The summary counted every member whom a deposit keeps from being marked.
- **Fix.** It counts only votes, and names each member with a missing deposit, with the next steps. That member stays unmarked, since the deposit may still be found and counted.
- **Test.** `test_missing_deposit_is_not_reported_as_an_online_vote` in `tests/admin/test_postal_commands.py`.
- **Cost.** None. The output file still has that member, as `missing`.
