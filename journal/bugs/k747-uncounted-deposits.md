# K747: the result page hid uncounted deposits

A model tester found it in Chromium. Nine members deposited "Yes". The page said "0 of 20 members have voted" and "No vote was cast", and mentioned no deposit. The certificate and `ruvera result` listed the nine, but also said that no vote was cast.

**Cause.** The page read neither `uncounted_deposit_count` nor the certificate's list. And the texts took a counted ballot for a cast one.

**Fix.** The result begins with the number of uncounted deposits. All three reports say "no vote was counted". While a deposit is uncounted, or the paper ballots are omitted, the turnout says whose ballots "are in the count", not who has voted.

**Test.** `web/tests/browser/result-facts.test.ts` generates 16 elections, with and without online ballots, deposits and each end of the paper ballots. It compares the live page, the final page, the certificate and `ruvera result` with the inputs. The ledgers, records and certificates are real; the servers' responses are replayed.

**Cost.** The `summary` of a motion without a vote has changed, from manifest version 5 on.
