# K48: the tests that 0.4.0 eased

[Our review](../reviews/changed-tests-0.4.md) had listed them. `test_strict_forms.py` now has the old forms beside the present ones.

| Old form | State | Why |
| --- | --- | --- |
| A leader that spoils clusters makes nobody vote again | Restored | It passed with 8 of 8 seeds. Its default seed passes on the final 0.4.0 too. |
| A leader needs a quorum's votes | Restored in the trust monitor | It reads the manifest's quorum, so the planted majority is still caught at its replaced commit. |
| A proved commit blocks a start without a timeout | Fixed in the product | `test_proved_commits.py` |
| Receipts 30 s after the last voters return from an outage | Expected failure | Halving the hold only after a fault passes, but strands five voters in `test_hold_after_an_outage_counts_five_voters_who_return_forty_seconds_later`. No rule passes both. |
| Receipts 10 s after a failover | Expected failure | The hold after a fault lets the other voters return. |
| A `Hello` needs this gateway's signature after one absence | Fixed in the product | The gateway verifies that signature again. |
| Three of five servers issue receipts | Passes with `f = 0`, expected failure with `f = 1` | No fix is possible: two sets of three may share only the malicious server. |

We kept both holds: they cost seconds within the promised five minutes, and shorter ones cost votes.

## The failover's 10 s

We changed the lobby's holds in the simulation. The failover itself takes under 4 s; the rest is the wait for further voters.

| Holds | Last receipt after the fault | Voters stranded in 20 runs at 30 casts a minute |
| --- | --- | --- |
| As released | 23.2 s | 0 |
| 5 s or none after a fault | 10.4 s | Not run |
| Every hold at most 5 s | 10.4 s | 30 |
| Every hold at most 4 s | 8.7 s | Not run |
| Every hold at most 1 s | 3.9 s | Not run |

Only the last two pass, and even the longer limit costs votes, so the test stays an expected failure.
