# K161: the page said "Voting closed" during an extension

**Found.** A model tester, in Chromium. With one region cut off, 22 of 100 page loads said so.

**Cause.** The fix of K36 took the first `f + 1` equal schedules, also from servers without a quorum.

**Fix.** Such a server counts only if the search found none with a quorum, and it knows the same extensions. The script now shows 0 of 50.

**Test.** "cut-off servers do not undo an extension" in `web/tests/unit/schedule.test.ts`.

**Cost.** None.
