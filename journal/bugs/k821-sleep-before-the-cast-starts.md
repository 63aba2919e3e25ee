# K821: a sleep after the click made a choice seem newer

A model tester of [K705](k705-older-cast-replaces-deposit.md) found it by reading, and showed it in a unit test, not in a browser.

**Cause.** The page derived the choice's wall time from `performance.now` once it had the tab's lock. That clock stops in a sleep.
After a sleep during the wait for the lock, the cast named a later deposit as preceding, and could count instead of it.

**Fix.** The click records `Date.now` too, and the earlier of the two times is the choice's. The Python client has no lock between the choice and the cast.

**Test.** `web/tests/unit/choice-age.test.ts`.

**Cost.** None.
