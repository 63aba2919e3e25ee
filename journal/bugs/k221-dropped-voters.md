# K221: members of dropped ballots cannot vote again

- **Found by** a model tester, on real processes.
- **Shown as** 0 of 100 members counted when they voted again on their devices after a recovery, and 50 of 140 with 40 first-time voters.
- **Cause.** A dropped ballot was in a released sum, so its next sum needs four unexposed companions. The page of 0.4.0 forgot that sum, which was [K19](k19-uncounted-exposures.md).

## The false reason is fixed

Both clients told these members that too few were voting, even beside a hundred others. A device that has been in a sum now adds that it needs first-time voters,
and asks the member to keep to that device. The reason code stays `too_few_voters`. The cost is one new message to translate.
A new device knows of no earlier sum, so a member whom only the ledger marks still gets the short text.

## Which part has no fix

Take the moment at which every uncounted member's ballot was dropped. Their old sets are disjoint, and each old sum still exists: every receipt contains it, and a recovery erases no
adversary's copy. To count one of these members, the ledger needs a subtotal of some set `V` of them. There are three cases.

| `V` | Verdict |
| --- | --- |
| Differs from every old set | **No fix within the brief**, which refuses a subtotal that overlaps a revealed set. The rule has a reason: an old set without one member, or with one of another set, yields that ballot by subtraction. |
| An old set, with new ballots | Its difference from the old sum shows only the net change of the same members' choices. But it needs every one of them, so one member who does not return blocks the rest. |
| An old set, with its old subtotal | No new sum, and one member's receipt suffices. But the evidence is on the lost disks, and no receipt contains it. |

So if one member of each old set stays away, the ledger can only count old subtotals that nobody can verify, or refuse. That is [K13](k13-resubmitted-subtotal.md)'s choice.

## Attempts

| Option | Result |
| --- | --- |
| Forget the sum after a new election key | Not safe: the servers' identity keys and any copy of the old dealings yield the old key. Most recoveries also keep the key. |
| Submit the subtotal in a member's receipt again | A prototype in the simulator restored 12 of 12 ballots without a new sum, but the record no longer verifies fully. After one amendment it restored 0, with the verdict `wrong_prefix`. That check must stay: it shows that no member's code has been revoked since. Any member could also make `verify` exit with 3. Not kept. |
| Count the same set again | Computed, not built. A cast waits for 270 s. If all 20 members of a set return at uniform random times within ten minutes, they wait together with a probability of 3e-6. It would pass the test below, whose members return in the same instant, and help almost nobody. |
| Count any ten of an old set, if ten others remain | Computed, not built. Ten of 20 wait together with a probability of 99.8% if all return within ten minutes, and 0.006% within an hour (200,000 samples). The other ten must then all meet too. It breaks the brief's rule, and joins would have to name their old set, which changes the wire and evidence formats. |

**Tests**, in `tests/simulation/test_dropped_voters.py`. `test_members_of_dropped_ballots_are_counted` passes with companions, and is expected to fail without them.
`test_members_of_dropped_ballots_are_told_that_they_need_first_time_voters` and `web/tests/browser/exposure.test.ts` check the reason.
