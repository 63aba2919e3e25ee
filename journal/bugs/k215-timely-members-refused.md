# K215: in the grace, the page refused timely members after a recovery or a reissue

- **Found by** a model tester, in Chromium. A member whose ballot a recovery had dropped, and one with a replaced code, were told that voting had closed.
  `ruvera vote` admitted both.
- **Cause.** The page has one state for each code, and deletes it at the receipt. It carried over the sums, but not the beginning.
- **Fix.** The record of an earlier receipt, or another code's state of the same voter index, supplies a beginning that a server has confirmed.
  The first version also copied the unconfirmed time, so that opening a dead link counted as a beginning. `closing.test.ts` caught that.
- **Tests.** "a timely beginning applies to no other member" and "clearing the state of a tab that closed at its receipt keeps the sum" in
  `web/tests/unit/exposure-history.test.ts`.
- **Cost.** None. Nothing more is stored.
