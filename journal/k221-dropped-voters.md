# K221: members of dropped ballots cannot vote again

- **Found by** a model tester, on real processes.
- **Shown as** 0 of 100 members counted when they voted again on their devices after a recovery, and 50 of 140 with 40 first-time voters.
- **Cause.** A dropped ballot was in a released sum, so its next sum needs four unexposed companions. The page of 0.4.0 forgot that sum, which was [K19](k19-uncounted-exposures.md).
- **Open.** Among these members alone, every set but their old ones overlaps a released set, which the brief forbids. Two such sums can differ by one ballot.
  The officer's guide now states the need for companions. No code changed, so there is no cost.

| Option | Result |
| --- | --- |
| Forget the sum after a new election key | Not safe: the servers' identity keys and any copy of the old dealings yield the old key. Most recoveries also keep the key. |
| Submit the subtotal in a member's receipt again | A prototype in the simulator restored 12 of 12 ballots without a new sum, but without evidence, so the record no longer verifies fully ([K13](k13-resubmitted-subtotal.md)). After one amendment it restored 0, with the verdict `wrong_prefix`. Not kept. |

The second option is the one to pursue. It needs a ledger rule for older prefixes, a way for devices to submit receipts, and an order with members who have already voted again.

**Test.** `test_members_of_dropped_ballots_are_counted` in `tests/simulation/test_dropped_voters.py` passes with companions, and is expected to fail without them.
