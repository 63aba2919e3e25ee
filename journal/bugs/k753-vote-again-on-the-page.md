# K753: the page invited a choice that could not count

A model tester deposited Yes, tapped "Vote again" on another profile, and cast a blank vote. The page said twice that the earlier ballot "may count instead", although it always does. The advice to vote again in five minutes also stayed after the grace.

**Cause.** The device dropped the kind of the proven deposit, and the deposit's text ignored the period.

**Fix.** An exclusive deposit of an unreserved voter is final: no cluster reserves that voter, and the ledger replaces no deposit. The page says so before the choice, on the ballot and the review, and after the cast. The instruction to vote again stays, now with the same choice, and says what it achieves: the new cast is deposited if the first is lost. It is omitted if the grace ends within five minutes. A fallback keeps "may count instead", since a peer cluster can replace it.

**Rejected.** Hiding "Vote again" behind a final deposit would leave a member of a quiet election with neither a receipt nor an instruction after five minutes.

**Tests.** `web/tests/browser/deposits.test.ts` and `web/tests/unit/screen-state.test.ts`.

**Cost.** None.
