# Changed tests: deposits' owners and the order of casts

No test was deleted, and no fault test's limit, timing, workload or seed changed.

| Test | Change | Reason |
| --- | --- | --- |
| `test_follower_that_gets_only_an_old_heartbeat_does_not_sign` | No longer an expected failure. Its exception is an assertion. | K610 is fixed. |
| `tests/server/test_peers.py`, the version's message | Expects 7 | `ForwardReply` has a new field. |
| `web/tests/unit/voter.test.ts`, `web/tests/browser/deposits.test.ts` | Indexes from the end of a Hello are one lower. | A Hello has a new last field. |
| `web/tests/unit/deposit.test.ts` | The request ends with null. | A request has a new last field. |
| `tests/admin/test_mail.py`, `set_voted_flags` | The mock returns only the requested range. | A new test looks up one member. |
| `tests/page/vectors.json` | Regenerated, with nine more cases | The frames have version 7. |
