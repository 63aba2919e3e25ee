# The wait through a region's loss

## Problem

Casts that met the loss of the busiest region took 4 to 8 s at p99. Frame timelines of the slowest 2%
showed a chain of timeouts in series, not one slow step. For a cut: the leader's 1.5 s, the gateway's
2.8 s, a poll that restarted its 0.7 s at every returning member, and then a whole second cluster.

## Method

`benchmarks/virtual_latency.py` kills, pauses or cuts off a region, and reports the casts of the 3 s
before and the 5 s after. Virtual time excludes CPU time.

    ruvera trace --step 40000:12 --step 10000:5 --seed 1 --output trace-1.csv
    python -m benchmarks.virtual_latency trace-1.csv --servers 200 \
        --fault kill --fault pause --fault cut --leader-region 1 --leader-region 0

A run takes minutes, so options were compared with an uncommitted driver of the same world. It skipped
signature and proof checks and the close, forked at the fault, and measured 2 to 3.5 s after it. Only
the first table below has every check on and a verified count. p99 rests on one cluster's members, so
compare equal seeds only.

## Result

The command above at `529502e`: p99 in seconds, one seed, 4,555 measured voters a run. Every count was exact,
each of them got a receipt, and nobody was exposed.

| Fault | Leader lost | Casts before it | Target | Casts during it | Target |
| --- | --- | --- | --- | --- | --- |
| Kill | No | 2.93 | 3.5 | 2.07 | 2.5 |
| Kill | Yes | 4.76 | 4.5 | 2.12 | 2.5 |
| Pause | No | 3.58 | 3.5 | 2.58 | 2.5 |
| Pause | Yes | 5.38 | 4.5 | 2.96 | 2.5 |
| Cut | No | 3.53 | 4.0 | 2.15 | 2.5 |
| Cut | Yes | 4.65 | 5.0 | 2.56 | 2.5 |

Six of the twelve figures miss. With the leader lost, casts before the fault take 0.4 to 1.7 s longer than
in the shorter runs below, at an earlier commit. That was not traced; the time of the view change is the
first thing to check.

The first attempt at these runs never closed its election. The benchmark steps every clock by a day, and 200
servers need up to 800 s to believe that. It now steps their recorded readings too.

The short driver's p99 for seeds 1 / 2, in seconds. The second figures include the
gateway's and the client's changes, and the two-phase commit.

| Fault | Leader lost | Before it: 0.3.0, 40 servers | `4836812`, 200 servers | During it: 0.3.0 | `4836812` |
| --- | --- | --- | --- | --- | --- |
| Kill | No | 4.44 / 11.27 | 2.75 / 3.05 | 1.92 / 2.37 | 2.07 / 2.37 |
| Kill | Yes | 4.16 / 4.19 | 3.44 / 3.61 | 2.03 / 2.28 | 2.07 / 2.36 |
| Pause | No | 4.31 / 4.83 | 3.17 / 3.70 | 3.30 / 3.12 | 2.51 / 2.58 |
| Pause | Yes | 4.12 / 5.19 | 3.64 / 3.70 | 3.33 / 3.10 | 2.57 / 2.52 |
| Cut | No | 7.39 / 7.98 | 3.25 / 3.50 | 5.81 / 5.99 | 2.30 / 2.47 |
| Cut | Yes | 7.98 / 7.87 | 3.62 / 4.26 | 6.20 / 6.01 | 2.52 / 2.48 |

One kill at 400,000 a minute on 200 servers gave 3.39 s before and 3.12 s during it. Five devices with
round trips of about 2 s were still casting when that run stopped, 11 s after the fault. Without CPU
time, this shows only that no timeout stands in the way.

The floor of a killed cluster is about 2.6 s: 0.3 s to detect, 0.25 s to commit the successor, 0.15 s to
dissolve, 0.25 s to commit that, and 1.1 s for a new cluster, after about 0.5 s in the first. In a
pause, a device needs 0.7 s and three round trips to reach another gateway. That is the likely cause of a
pause's misses: the devices near p99 have round trips of 0.2 to 0.4 s.

## Each change by itself

p99 in seconds on 40 servers at `b81138d`, seeds 1 / 2 / 3, with the one change patched out.

| Change | Commit | Window | Without | With |
| --- | --- | --- | --- | --- |
| [Evict a whole region](failure-detection.md) | `d01b918` | Before a kill | 3.94 / 3.91 / 3.85 | 2.67 / 2.96 / 2.57 |
| Dissolve at once if no holder has the draft | `5f13fa7` | Before a cut | 4.57 / 4.56 / 4.18 | 3.27 / 3.44 / 3.22 |
| No roster without contact to another region | `2bd6773` | During a cut | 2.96 / 2.48 / 2.59 | 2.37 / 2.56 / 2.47 |
| Adopt an unopened cluster after 0.5 s | `f692a0f` | During a cut | 2.96 / 2.72 / 2.72 | 2.37 / 2.56 / 2.47 |
| The new gateway polls a member itself | `f692a0f` | Before a kill | 2.78 / 3.08 / 2.65 | 2.67 / 2.96 / 2.57 |
| A poll waits 0.7 s, not 0.3 s | `6ab96d2` | Before a pause | 3.19 / 3.60 / 3.56 | 3.19 / 3.59 / 3.33 |
| Replace a failed holder at once, outside its region | `a49b3c5` | Before a kill | 2.64 / 2.97 / 2.62 | 2.67 / 2.96 / 2.57 |

The holders' change moves only the median of those casts, by 0.01 to 0.03 s. Their clusters are not the slowest.
The rule on contact also cut the voters who needed a second cluster, from 272 / 217 / 195 to 176 / 178 / 136.

These remove a wait that one cluster in a few runs met. Each has a test, and no figure of its own:

| Wait | Was | Commit |
| --- | --- | --- |
| Too few deals, or too few confirmations | 10 s; this is seed 2's 11.27 s above | `d706e67`, `4836812` |
| A roster reached its coordinator during a leader election, and was dropped | 3 s | `97ca7d3` |
| A ticket was with a failed root or coordinator, behind a live lobby | 3 s | `64d5c88`, `ee403f6` |
| An attach overtook the reassignment; a reservation or a deal's timeout waited for a tick | 0.2 s; 0.05 s | `14aeabc` |

## Wrong guesses

- **The design's poll wait of 0.3 s is too short.** Successors dissolved clusters with 15 of the 16
  confirmations, a moment before the last one. A dissolve costs over 1.5 s more than finishing, so the wait is
  0.7 s again. The gain came from not waiting when the cluster cannot finish.
- **A standby was not built** until [later](standby-and-return.md), for another purpose. Its gain was to poll early. A gateway can do that without knowing the
  successor, and sends nothing but the read-only `Poll`.
- **Holding a roster on the gateway** while its region may be cut off would reach only some members, and
  expose them. The coordinator holds it instead, for all or none.

## An exposure that we found

In one kill of four, a cluster could not dissolve. The root lobby had seated tickets from the dead
gateways. Their devices failed over in 0.2 s and took a second roster before the first one's reservation had
committed, which left fewer than 12 dealers. The slower two-phase commit widens that window, and the new lobby
had filled the root from all regions.

The root's own region now supplies its tickets (`5921a3c`). That alone did not stop it: two of four kills
still stalled a cluster, because the driver's fault fell on the root's rotation, which hands a batch of
one region's tickets to another. Since the coordinator is in the region of most members (`cea2bb7`), such
a roster dies with that region, and no run has exposed anyone.

It is still possible, if nine members are in the lost region and no fewer in another. A flag in `Hello` for a
join that was sent before, whose ticket then goes to the root, would close it. That was not built.

## Overlapping the commits at peak

p50 / p99 in seconds without a fault, on 40 servers with the two-phase commit.

| | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
| --- | --- | --- | --- | --- |
| The root's tickets come from all regions | 1.064 / 1.97 | 1.049 / 2.19 | 1.060 / 2.04 | 1.065 / 2.23 |
| From its own region, `5921a3c`: chosen | 1.027 / 1.95 | 1.023 / 2.12 | 1.025 / 1.83 | 1.035 / 2.25 |
| And the proposal does not wait for the reservation | 1.031 / 1.95 | 1.020 / 2.12 | 1.021 / 1.80 | 1.033 / 2.25 |
| And holders in the three nearest regions | 1.014 / 1.85 | 1.010 / 2.06 | 1.012 / 1.85 | 1.020 / 2.17 |
| And holders in the two nearest regions | 0.989 / 1.93 | 0.981 / 2.02 | 0.980 / 1.85 | 0.996 / 2.17 |

The last three rows are each a patch on the second, and none was kept.

- The reservation commits in about 0.22 s, and the median cluster waits 0.36 s for its slowest dealer. It
  already overlaps; only clusters that are faster than the median gain.
- Two regions would meet a p50 of 1.0 s, as in [the earlier trial](commit-latency.md). But the loss of one
  region would leave two copies of irreplaceable evidence instead of three, and the loss of two, none.
- Three regions gain 14 ms, and every server would need the distances. Attesters that answer the leader
  directly would, by the round trips' arithmetic, gain 22 ms with today's holders. Neither pays for its code.

The median's steps are then 0.07 s to join, 0.06 in the lobby, 0.36 to deal, 0.14 to confirm and 0.34 to
release, attest and commit. p99 is the wait for one clustermate with a round trip of about 1 s.
