# K170: three ways in which the page lost a sum

**Found.** A model tester, by reading; the tests below reproduce it.

**Cause.** `minimizeStates` deleted a state with a receipt without storing its sum, if its tab had closed first. A replaced code's state
counted as no sum if it was damaged, or if its read failed.

**Fix.** One function stores the sum and then deletes the state, and readers take the opposite order. A failed read is a storage error. A
row whose key is a hash of the voter index and the state's key shows whose a damaged state is.

**Test.** The last three tests of `exposure-history.test.ts`.

**Cost.** One more write when a code is first opened. Its row stays, and shows that this roll index used the browser.
