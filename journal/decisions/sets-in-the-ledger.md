# Deposits and sets in the ledger

## Problem

A ballot needed ten devices awake together. On real processes of 0.5.0, 0 of 188 members were counted at 20 casts a minute, and 0 of 26 in a
cooperative whose members never overlap. Deposits with trustees remove that need, and the ledger must then keep three promises over two kinds
of sums: each voter counts once, each set has ten exclusive deposits, and no subtotals overlap.

## Alternatives to the standing cluster

| Option | Result | Why not |
| --- | --- | --- |
| Seat 12 responsive voters at once, without a reserve | 83 of 87 and 72 of 74 counted at 20 casts a minute (real processes) | It strands the last voters, and counts nobody in a small cooperative |
| Seal a lone ballot under a joint key of servers and trustees | Modelled: 0.8% of a day's ballots, and nobody waits for a trustee | It publishes the ciphertext of one ballot, and lost trustee keys void receipted ballots |
| Trustees as extra members of thin rosters | Not modelled | They add no ballots |
| An abort on the holders' word that no permit was given | Modelled: only 5% of exposing aborts precede a permit | It needs all five holders |
| `t` releases for a set; replaceable deposits | Failed in a review by a model | Invalid shares block a set forever; a gateway can swap in a withheld choice |

## How the ledger selects a set

The entry names only `t` trustees, so a leader can neither choose a voter's companions freely nor leave out an old deposit. Every server then needs
"the oldest deposits that these trustees have checked" without a scan: with lost trustees, 300 deposits a second pile up for hours.

| Option | Why, or why not |
| --- | --- |
| Scan the pending deposits | Linear for each `set_opened`, also a rejected one, and for each poll of the servers. Not built |
| One queue for each choice of trustees | 21 queues for 5 of 7, and 5,005 for 9 of 15, each updated by every check. Not built |
| Groups in insertion order | No dependency, but a set's members would depend on the order of the checks, which an outside checker would have to copy. Not built |
| **Sorted groups of deposits with equal checks and standing** | Honest trustees check in order, so there are few groups. It adds the dependency `sortedcontainers` |

Verdict and effect without the signatures, for 7 trustees, as the median of 7 rounds on one busy core:

| Pending deposits | Record 50 | Check 1,000 | Open a set of 1,000 | Its subtotal |
| --- | --- | --- | --- | --- |
| 1,000 | 0.33 ms | 8.4 ms | 7.2 ms | 0.89 ms |
| 200,000 | 0.34 ms | 8.2 ms | 7.3 ms | 0.85 ms |

A recovery and an abandonment replace whole containers, so they run no Python code for each deposit. A test counts executed lines instead of time.
The number of groups is bounded by `4 * 4^s` and by the pending deposits; `s - t` malicious trustees multiply it by at most `4^(s - t)`.

## Corrections to the design

Neither of the first two was added to the design's safety model, which has no waiver, and no recovery after a final total. The ledger's own model has both.

1. **A recovery keeps the checks once the total is final.** Clearing them can turn a fallback deposit into the tenth exclusive one. A set would then
   change a total whose root the servers have signed, and they never sign another: no result.
2. **`officer_waived` abandons at the following `grace_ended`,** not at once. The officer can still resume after a waiver, and voting would then have gone on without deposits.
3. **An unusable check can be followed by a usable one,** since a server may supply the deposit later. The reverse is ignored, so a replay cannot undo it.
4. **The unlocked reserve is split.** "All if they fit, and otherwise at least ten" could take 500 of 505 exclusive deposits. A set now leaves ten for each later set that is needed and can be filled.
   While the fallbacks need several sets, it stays locked for trustees who check an exclusive deposit as a fallback, since their set would take the later sets' ten.
5. **The ledger has no roll, so it cannot compare a key with it.** A deposit or an opening names only keys that the officer granted, and attesters vouch for roll keys. That also saves 32 bytes for each deposit.
6. **A leader can adopt a cluster under the next set's ID,** which is predictable. Rejecting the set as a duplicate would let it block every set, so the set takes precedence.
   That cluster's abort therefore deletes no evidence.
7. **Operators' consent is their servers' statement,** as for the waiver. One entry type then covers both ways to abandon.

Considered and kept: the last set needs every pending deposit to be available. Ignoring those that one named trustee calls unusable would unblock a rare
case, but a malicious leader and one trustee could then leave a chosen voter uncounted.

## Tests

`tests/ledger/test_deposit_state_machine.py` compares random ledgers with a model that scans everything, after each entry. Of 34 faults planted by hand in
the ledger's code, it found 30. The example tests found three more: the first two corrections, and stale statements. Nothing found an ignored `granted_keys`, which now has its own test.
