# Standby, claims, ticket lock, roster cache and decline stay

## Problem

All five were built when an exposed voter could stay uncounted. Deposits now count such a voter, so their 376 lines, and more in gateways and lobbies, might be unnecessary.

## Method

Each was disabled by itself at 681404f9, with one patch: `recover_roster` returns None; `claim_tickets` grants at once; `acquire` is always true; `add_roster` keeps nothing; `build_decline_request` returns None.

```sh
ruvera trace --step 15000:9 --step 5000:2 --repeaters 0 --seed 6101 --output calm.csv
python -m benchmarks.virtual_latency calm.csv --servers 12 --fault-s 4 --window-s 1 8 \
    --fault kill --fault pause --fault cut --leader-region 0 --leader-region 1
python -m benchmarks.virtual_latency 6102.csv 6103.csv --servers 12 --fault-s 4 --window-s 1 8 \
    --fault kill --fault pause --fault-duration-s 3 --mean-stall-ms 350 --loss-share 0.02
```

The busiest region fails in each run. In the second command every server also stalls about once a second, as in an overload, and the traces have the seeds 6102 and 6103.
We also ran each mechanism's fault tests without it.

## Results

Every count was exact, and no voter stayed uncounted, in any variant.

| Disabled | Six calm runs: exposed; aborted clusters | p99 before a kill, a pause and a cut, s (leader elsewhere) | Exposed in each stalling run, of about 2,400 | Fault tests whose voters fare worse |
| --- | --- | --- | --- | --- |
| Nothing | 0; 3 | 2.81, 3.02, 3.68 | 0, 0, 0, 0 | |
| Standby | 0; 8 | 3.16, 3.67, 3.54 | 0, 9, 0, 0 | No receipt within 5 s after a coordinator fails with its rosters unsent |
| Claims, and so the lock | 0; 3 | 2.81, 3.06, 3.39 | 0, 0, 11, 0 | None |
| Ticket lock | Not run | | 0, 0, 5, 0 | None |
| Roster cache | 0; 3 | As with nothing disabled | 0, 0, 0, 20 | As for the standby, and members who missed a roster |
| Decline | 0; 3 | As with nothing disabled | 3, 0, 0, 0 | None |
| Claims, cache and decline | 0; 8, also without the standby | 3.09, 3.43, 3.59 | 8, 0, 25, 14 | Without claims and decline, two overlapping rosters expose 11 of 30 |

## Decision

Keep all five. A deposit restores an exposed voter's count, but exposure also costs [secrecy](../../docs/threat-model.md#exposure), and only the complete set exposed nobody.

**Wrong guess.** After the calm runs we were ready to delete the cache and the decline, which changed no figure there. They act only when stalls seat a join twice or lose a roster,
and the 200 machines stall like that above their capacity.

**Limits.** Four stalling runs for each variant are few, and any change reshuffles such a run, so one row alone proves little. The lock and the decline have the weakest evidence.
Claims and decline cover the same race: either alone passes its test, but an ordinary roster is not claimed.

**Claims have a price under stalls.** Without them the four runs had 38 aborted clusters instead of 56, and p90 before the fault was 6.7, 5.8, 12.8 and 8.8 s instead of 10.7, 7.4, 9.6 and 7.9 s.
We did not trace why.

In ordinary traffic, only the standby costs anything: one message for each cluster, which its receiver does not parse before a takeover.
