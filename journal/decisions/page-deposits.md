# Deposits on the voter page

The page mirrors the [Python device](deposits.md), and shared vectors bind both. This file has what a browser adds.

## What is prepared before the click

A deposit needs `k - 1` coefficient vectors, an ephemeral key, and one variable-base multiplication for each trustee. None depends on the join, so
`PreparedDeposit` computes them while the member reads, and serves one deposit. The proof of knowledge is bound to the join, and comes later.

Five runs in Node with 5 trustees and `k = 3`, on a machine with a load of 39 on 32 cores:

| Ballot | Prepared, ms | From the request to the frame, ms |
| --- | --- | --- |
| Yes/no | 33 to 37 | 6 to 24 |
| Reference | 44 to 76 | 5 to 23 |

A seated device needs a second join for its fallback. Preparing one for every member would repeat the largest part of the page's computation for a rare case,
so the page computes it on request. The voter page grew by 2.4 KB with gzip, without its messages.

## The page stores no choice

- An undealt join keeps its encrypted remainder, so a reloaded page still deposits.
- The deal erases that remainder. A page that is reloaded after its deal ignores a deposit request, and its member chooses again if the cluster fails.
  Keeping the remainder would allow the fallback, but would leave the ballot's secret on disk until the receipt.
- After a failed read or write of IndexedDB, the page stops dealing and deposits from memory, as the Python client does. A browser that blocks site data
  also refuses the lock between tabs, so there the page still asks for another browser.

## Leaving

A cast continues after the proof, and holds its state's lock. "Finish and clear this page" skips locked states, and so would have left the deposit and
the join's secrets behind. It now ends the cast first. `is_exclusive`, the deposit count and the exposure count stay, also for a replaced code.

## Returning

A gateway sends no receipt to an idle connection. The options for a page that shows "No receipt yet":

| Option | Why, or why not |
| --- | --- |
| Gateways push receipts to idle pages | Each gateway would index its idle pages by voter, although an Open is unauthenticated. |
| A fixed polling interval | It ignores overload and hidden tabs. |
| Reopen the connection at each status refresh (chosen) | The servers set that interval, and a hidden tab does not poll. It costs up to `1 + 1.5 f` connections. |

If one gateway omits the deposit, the page shows the ballot. That claims nothing, and a cast then gets the proof.
