# K93, the lobby's part: an unstable ledger holds and then splits the last voters

A model tester found it: with a slow disk in a bare quorum, the last voters waited 250 s, and 2 to 6 were lost.

**Cause.** Each return of the ledger raised the hold by 20 s, and line 5 then seated only those whom no gateway had just redirected.

**Fix.** Outages under 10 s raise the hold once, until 40 s pass without one. Redirected voters are [lapses](k87-lapsed-tickets.md).

That was not enough. In simulation, with a needed server paused for 4 s in every 11:

| Version | Seeds whose first cluster omits a voter | Seconds to that cluster |
| --- | --- | --- |
| As above | 2 of 20: the root moved, and its handover was lost | 42 to 182 |
| The previous root keeps its lapses too | 0 of 60, but one on later code | 42 to 194 |
| Devices also [reset their backoff](k111-gateway-change.md) | 0 of 60 | 38 to 61 |

**Test.** `test_repeated_short_outages_neither_hold_nor_split_the_reserve`. The tester's script now seats all 31 voters 20 s after the close.

**Cost.** After a second short outage, a voter whom no root has seen gets only the hold of line 2.
