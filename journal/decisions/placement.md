# Placing coordinators and attesters

## Problem

With 8 servers at 40,000 ballots a minute, the busiest ran at 84 to 90% of a core while the mean was
below 63%, and p99 missed 4 s. The leader took no role, so the other server of its region coordinated
all of that region's clusters. Attesters were random, so the busiest region attested too.

## Change

`d001977`: the leader is exempt only in regions of five or more live servers, and attesters come from
the regions with the least load for each server. Every server estimates that load from recent
`ClusterOpened` entries. Attesting counts toward it, or one small, idle region would attest everything.
The weight of 5 for coordination is an estimate and was not tuned. Holders still span all regions.

`ruvera simulate --servers 8` with 10,000 voters at 40,000 a minute (trace seeds 31 to 33,
`--return-delay-s 2`), alternating, on an otherwise idle 32-core AMD EPYC. Every count was exact, and
every connected voter got a receipt.

| | Before, `d797d3b` | After, `04b59fc` |
| --- | --- | --- |
| Busiest server, % of a core | 90 / 90 / 84 | 68 / 64 / 65 |
| Mean, % | 63 / 56 / 55 | 61 / 58 / 59 |
| Leader, % | 42 / 42 / 36 | 66 / 64 / 65 |
| Server CPU for a ballot, ms | 8.6 / 7.9 / 7.7 | 8.3 / 8.0 / 8.1 |
| p50, s | 1.84 / 1.54 / 1.39 | 1.40 / 1.26 / 1.24 |
| p99, s | 5.13 / 4.18 / 4.28 | 3.24 / 3.04 / 3.04 |

"After" also has [no batches](slow-devices.md) and [slow devices first](lobby-order.md), which together
move p99 on such traffic by at most 0.12 s in virtual time. The two parts of the placement change were
not measured separately. Virtual time could not have found this problem, since it excludes CPU time.

## Cost

In a small region, losing the leader now also loses the coordinator of some clusters. Moving
coordinators to other regions would add a regional round trip to each step, for at most 8 more points
of CPU; it was not built.
