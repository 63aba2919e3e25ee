# K162: a second tab waited for a cast that had failed

**Found.** A model tester, in Chromium. In an outage, it still said "Another tab is casting" after 420 s.

**Cause.** It got the lock, found no cast, and kept its screen until a server answered.

**Fix.** A tab that has waited, and finds a confirmed cast without a receipt, says "No receipt: please vote again".

**Test.** "a second tab says to vote again" in `recovery.test.ts`.

**Cost.** None.
