# K163: a reloaded receipt was judged by the next election

**Found.** A model tester, in Chromium. With a new election at the same URL, the page called the old ballot lost, or showed its receipt
under the new question.

**Cause.** A tab's record named only the URL.

**Fix.** A stored receipt for another manifest is discarded.

**Test.** "a reloaded receipt is not shown under the next election" in `shared-device.test.ts`.

**Cost.** None.
