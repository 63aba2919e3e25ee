# K241: after a partition, a ballot kept saying that the closing time cannot be confirmed

- **Found by** a model tester, in K210's fix: 3 of 6 pages.
- **Cause.** The text followed the last public status, which an open ballot polls only every 10 minutes.
- **Fix.** A verified closing time that has not yet passed replaces it.
- **Test.** "a verified extension replaces the unconfirmed close" in `web/tests/browser/schedule.test.ts`.
- **Cost.** None.
