# L18: a page that was reloaded made no fallback after its deal

It was a documented limit of 0.6.0. If the cluster then failed, the member had to choose again, and one who had left was not counted. A reload before the deal had the same effect.

**Cause.** The deal erases the join's remainder, so a fallback needs a new join, and thus the choice. The page never stores the choice, since a browser cannot erase what it wrote.

**Fix.** At the cast, the page seals the choice twice, and stores the second join beside the first. That spare states an exposure, so no roster can have it.
A seated page makes its fallback from the spare. After an exclusion, a page without the choice continues the cast with it, and never deals again.
The servers and the Python device, which stores its choice, are unchanged.

| Option | Why not |
| --- | --- |
| Store the choice | It breaks the promise that the choice stays in memory. |
| Store a whole fallback before the deal | Each cast would compute a deposit before the deal's deadline, and the first reload would still come too early. |
| Make the fallback from the dealt join | One remainder would be in a peer sum and in a set. |

**Tests.** The L18 tests of `web/tests/unit/deposit.test.ts` replace the expected failure. That of `web/tests/browser/deposits.test.ts` reloads Chromium against real servers, and drops its deal. It times out without the fix.

**Cost.** The page prepares a second join while the member reads. In Node, the cast's CPU time rises from 3 to 8 ms for yes/no, and from 5 to 11 ms for the reference ballot (medians of five, on a shared machine).
The stored state grows from 1.0 to 1.8 KB, and from 13 to 26 KB. A join's secrets, encrypted with the code, now stay in the state until the fallback or the cast's end, instead of the deal.
