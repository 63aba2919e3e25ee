# K752: behind a suspended tab, a counted ballot was "not saved yet"

A model tester stopped the process of a tab that had deposited, and opened the link again after the ballot was counted.

**Cause.** A tab that waited for the lock learned nothing about the member, yet used the heading of a running cast.

**Fix.** While it waits, the tab looks up the receipt every 15 s. If there is one and the holder keeps the lock for 3 s more, it takes over, and gets the receipt as any cast does. Until then, a tab without a choice of its own says that it does not know the ballot's state.

**Test.** `web/tests/browser/open-screens.test.ts` blocks the first tab's worker. `Page.setWebLifecycleState`, which freezes no visible tab, is in no test.

**Cost.** A waiting tab asks `f + 1` servers every 15 s.
