# K755: a language link erased the answers

A model tester answered 14 questions and tapped "Svenska". The page asked for the code's last characters, and showed an empty ballot. On a receipt, the link led to the code screen.

**Cause.** The link loaded the page again, and the answers are only in memory.

**Fix.** On the voter page, the link changes the URL, selects the translation and the wordings again, and renders the same components. Nothing is stored.

**Test.** `web/tests/browser/open-screens.test.ts`.

**Cost.** None.
