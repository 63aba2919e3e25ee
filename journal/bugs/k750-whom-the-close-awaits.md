# K750: while the close waited, the status page named the wrong party

A model tester found three cases in Chromium, and several minor faults.

| The page said | Cause | It now says |
| --- | --- | --- |
| After the grace, that deposits wait for other members | `needs_more_ballots` ignores the period | Nothing of members. Once the online total is final, that the deposits were not counted |
| That tally servers are counting, while trustees were awaited | The advice ignored the deposits' trustees | Which trustees are awaited |
| After a waiver, that the result will include the paper ballots | The status of the paper ballots was read only with a result | That none is in the result |

**Minor faults.**

- The final files of a cancellation link to its certificate and record (part of K749). That certificate has the scheduled period, print margins and a footer. The ledger does not record the time of a cancellation, so it has none.
- The certificate link follows the page's language.
- A page that shows a result keeps polling until the final files exist, and so shows a later rollback.
- In an outage, the page no longer says that a receipted ballot is safe: a recovery may be dropping it.

**Tests.** "names what the count waits for" and the two tests after it in `web/tests/browser/status-page.test.ts`; the link's language in `result-facts.test.ts`.

**Cost.** An open result page makes one status request at each refresh. The JSON certificate of a cancellation has three more fields.
