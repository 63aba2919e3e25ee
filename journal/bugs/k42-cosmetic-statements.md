# K42: two wrong statements, and the order of duplicate processes

They were in our records of 0.4.0.

- **Required servers.** During a recovery, status named a cold start's number of servers. It now names `Q`. Test: `test_start_with_a_quorum_of_consents_is_a_recovery`.
- **"1 votes"** is singular now, and `upgrade_result` accepts the plural that earlier releases stored. Test: `tests/election/test_result_wording.py`.
- **Duplicate processes.** The one that rejoins last still wins, by design. The other [now exits](k103-duplicate-and-init.md).

**Cost.** `result.json` of a single vote has another wording than before, and `verify` must accept both.
