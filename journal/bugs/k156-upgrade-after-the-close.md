# K156: an upgrade after the close kept no close

- **Found by** a model tester, on real processes. An election finished under 0.3.0 or 0.4.0, was upgraded, and was recovered from backups without the close. It had no result.
  From 0.3.0, voting even reopened, and 20 more members got receipts that no close could count.
- **Cause.** A process stored the close in the key directory only when it signed the root itself. A record of 0.3.0 has a root but no certificate, so it constrained no log.
- **Fix.** Every ready server with a closed ledger stores the root, a certificate and the last entries. A server whose key directory has a root admits no voter and opens no cluster, whatever its ledger says.
- **Tests.** `test_upgrade_after_the_result_stores_the_close` and `test_server_with_only_a_signed_root_admits_no_voter_to_a_reopened_ledger` in `tests/node/test_recovered_close.py`. The tester's script passes from both releases.
- **Cost.** One more write to the key directory at each start after the close.

## The tester's leads

| Lead | Result |
| --- | --- |
| No opening is stored after an upgrade with over 4,096 entries | Reproduced in simulation, and fixed: see [K183](k183-opening-of-a-long-ledger.md). |
| An upgrade between the grace's end and the result | By reading, a final total is stored when the server signs it again, and a closed one by this fix. Not run on real processes. |
| A late joiner's opening has later commits, perhaps of a dropped branch | By reading, harmless: it is replaced once it is no prefix of the ledger, and until then equals an old disk. It now has at most 2,048 later entries. |
