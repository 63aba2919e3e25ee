# K754: in an outage, a counted member got an empty ballot without a notice

A model tester stopped two of five servers, and opened the link of a counted member.

**Cause.** After 4 s without a status the page shows the ballot, so that an overload delays no choice. That ballot looked like one that a server had confirmed.

**Fix.** The member's record is "unknown" until a status arrives, and the ballot and the review say so. Every screen that polls also shows [an outage or unreachable servers](../decisions/screen-state.md), including the casting screen, whose own hint the tester never saw.

The record is not a field of the ballot's view: a changed view just after the click would send the member back to the ballot.

**Tests.** `web/tests/browser/open-screens.test.ts` and `web/tests/unit/screen-state.test.ts`.

**Cost.** None.
