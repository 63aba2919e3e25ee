# Exposure across a voter's devices

## Problem

15 of 10,000 simulated elections failed with "sums permit differencing". We suspected the device's
count. It was right in all 15: each uncounted sum came from another device of the same voter. A join
states only its own device's sums, so the ledger has to supply the others. It did not in two cases.

| Cause | Seeds |
| --- | --- |
| The coordinator's exposure budget was used up, so a real abort raised no count | 6212, 8139 |
| The two devices were on different branches of a forked ledger | 713, 1753, 2181, 2348, 3518, 3963, 3980, 4677, 4851, 7243, 9046, 9910, 9941 |

## The budget

The budget keeps invented clusters from marking the whole roll as exposed, but it could not tell
them from real ones. We built only the third option.

- No budget: one server can mark 25,000 voters before its suspension, and a small roll can then never
  form a balanced set.
- A budget on reservations: honest coordinators of a small roll could hold one or two clusters.
- `RosterRecorded`: a gateway submits the signed roster of a cluster that is open after 2 to 4 s, and
  its voters' exposures need no budget. We had rejected a roster in each abort request for its 25 KB
  and 20 signatures. This entry is sent only if the budget might not suffice, or if the opening is
  unsigned, which also used to drop the exposures. It precedes the abort, because a waiting second
  device can be seated as soon as the abort frees its voter.

If no honest gateway still has the roster, only the budget applies.

## Forks

Here the monitor required something that no participant can know. To the second device and the honest
servers of its branch, the run is identical to one in which the first device never cast and the other
servers are down. A majority must serve the voter in that run.

A reservation signed by more than `(n + f) / 2` servers, and verified by devices, would prevent it. We
did not build that. Three of five servers could no longer take votes, and no ballot would be safer:
`f` servers cannot decrypt a cluster's sum, only one branch's total is ever decrypted, and a majority,
which can decrypt, can also complete two such quorums.

The monitor now omits an earlier sum only if it came from another device, and honest servers committed
each cluster's opening in a ledger without the other's. With that change alone, the two budget seeds
still fail. It also has a new check: a join must state every sum of its own device, even in a set that
is balanced anyway.

## What remains

Devices do not verify reservations, so a malicious coordinator needs no fork to treat a second device
as unexposed. The figures in `exposure-bound.md` therefore hold for voters who keep to one device.

## The ledger's counts without a rule

Version 3 entries dropped the ledger's exposure rule and `RosterRecorded`, since a malicious coordinator bypasses both. But the
counts went with them, and honest servers then put 12 second devices and 8 new voters into one sum.

The counts are back, within the budget, and only lobbies and coordinators read them. No entry, verdict or message changed. We did not restore
`RosterRecorded`: at 2,000,000 members a coordinator's budget is 20,000 voters. At 1,024 members and `f = 1` it is 40.

As in 0.3.0, a reserved voter who never dealt counts as exposed too. Exempting the voters whom an abort names as absent
would be wrong, because a vanished member is the one who returns on another device.

The cost is also that of 0.3.0: an invented cluster marks its voters, within the budget. In one of 120 random elections, a voter without
an exposed join waited for over 900 s among bursts of 22 voters a minute. The monitors count the ledger's marks as exposure again.
