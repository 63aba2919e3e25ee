# K164: "Voting has not opened yet" outlasted the opening

**Found.** A model tester, in Chromium. The phone's clock was fast, and the member cast early.

**Cause.** Only the outcomes `closed` and `too_late` gave way to a later status.

**Fix.** `not_open` does too.

**Test.** "the ballot replaces the refusal" in `recovery.test.ts`.

**Cost.** None.
