# Changed tests: the result page and the voting command

| Test | Change | Reason |
| --- | --- | --- |
| `tests/client/test_failover.py::test_interrupted_cast_keeps_its_deadline_after_a_clock_step_without_a_gateway` | The killed case expects 285 s instead of 485 s. | K211's killed command is fixed. |
| `tests/client/test_commands.py::test_interrupt_after_a_deposit_reports_no_receipt_and_the_vote_resumes` | Expects "cannot be replaced: it counts instead" for "may count instead". | K753: the first deposit is exclusive. |
| `tests/election/test_result.py`, `tests/audit/test_certificate.py`, `web/tests/browser/status-page.test.ts` | Expect "no vote was counted" for "no vote was cast". | K747. |
| `web/tests/browser/status-page.test.ts`, `closing.test.ts` | Expect "The ballots of N of M members are in the count" for "N of M members have voted", with the same figures. | K747: deposits wait in both elections. |
| `web/tests/browser/status-page.test.ts`, state "paused" | Expects "cannot save ballots" for "If you have a receipt". | The page no longer calls a receipted ballot safe in an outage. |
