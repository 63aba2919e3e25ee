# K101: equal labels removed a row of the certificate

- **Found by** a model tester of 0.4.0.
- **Cause and fix.** Rows were a dictionary keyed by the translated label. They are now a list.
- **Smaller cases.** The page no longer calls the votes of half of all members a tie. A turnout of exactly 1/3 is 33.34% everywhere.
  `--output` inside the site's `final/`, and an offset with seconds, are refused with their cause.
- **Tests.** `tests/audit/test_certificate.py`, `tests/election/test_result_wording.py`, `web/tests/browser/status-page.test.ts`, `web/tests/unit/rules.test.ts`.
- **Cost.** None at run time. A script that passed such an `--output` or offset must change it.
