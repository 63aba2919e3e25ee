# K269: in the grace after an extension, a ballot showed the end of the first grace

- **Found by** a model tester: for about 10 s, until the next status.
- **Cause.** The page combined the verified period with a status from before the extension.
- **Fix.** The end of the grace is shown only from a status that has the current closing time.
- **Test.** "the grace after an extension" in `web/tests/browser/schedule.test.ts` failed before.
