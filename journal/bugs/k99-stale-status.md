# K99: the status page and `ruvera status` stated what they did not know

Found by a model tester of 0.4.0, in Chromium.

| Case | Cause | Fix |
| --- | --- | --- |
| "Voting is open" after a recovery | The blocker `awaiting_officer` was ignored | "Voting is interrupted", with the advice to check the ballot |
| The first closing time after an extension | A server that is not ready reports the manifest's | The closing time is shown as unknown |
| An old turnout | The first answer without a quorum won | The most advanced answer wins, marked as possibly out of date |
| "Counting continues" after the result | No state for a result that too few servers confirm | That state |

Tests: `web/tests/browser/status-page.test.ts` with replaced API responses, `web/tests/unit/server-search.test.ts`, and
`test_status_without_a_quorum_states_no_closing_time_as_current` in `tests/server/test_commands.py`. Translations have version 4.

**Cost.** Translation files have a new version, and an older one shows the new messages in English. Without a quorum, the page may show no closing time.
