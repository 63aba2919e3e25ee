# K268: a dropped ballot's page offered "Vote again" after the close

- **Found by** a model tester, with the final files.
- **Cause.** The button ignored the period.
- **Fix.** Once voting has closed, the page offers only to enter a code.
- **Test.** "a dropped ballot offers no new vote after the close" in `web/tests/browser/pages.test.ts` failed before.
