# The path from the roster to the leader

## Problem

On 200 one-core servers at 40,000 a minute, p50 / p99 was 1.24 / 2.23 s against a target of 1.0 / 1.9 s.

## One cluster's timeline

Medians in [virtual time](../measurements/virtual-latency.md) on 40 servers, with the leader in the second region. CPU times are those of
the handlers on 200 machines where marked, and otherwise from a shared host, which is about twice as fast.

| Step | Waits for | ms | CPU on the path, ms |
| --- | --- | --- | --- |
| Lobby | 20 tickets | 55 | Coordinator 4.3 (200 machines) |
| Deal | The slowest member, a dropout's timeout, and the commit of `cluster_opened` | 385 | Coordinator 1.4 |
| Confirm | The 16th member | 140 | Coordinator 0.5 |
| Draft | An fsync in another region | 0 | None: 19 for each attester (200 machines) overlap the confirmations |
| Release | The 12th member | 89 | Coordinator 0.8 |
| Evidence | The farthest region, and an fsync | 92 | Attester 2.7 |
| Ledger | The way to the leader, two rounds and the way back | 173 | |

**Wrong guess.** We expected CPU bursts to explain much of the 170 ms between virtual time and the machines. Those of
the coordinator and the attesters add up to about 8 ms here, so at most 25 ms there. The draft was never waited for.

Of the slowest 2% of the casts, 53% waited for a slow clustermate, 29% for their own device, and 18% for a dropout's timeout.
None needed a second cluster.

## Changes

Each row adds to the one above. Virtual time, 40 servers, seeds 1 / 2 / 3 of `--step 40000:12 --step 10000:3`.

| Change | Commit | Commit step, s | p50, s | p99, s |
| --- | --- | --- | --- | --- |
| Before | 3bddfe4 | 0.346 / 0.344 / 0.343 | 1.042 / 1.028 / 1.036 | 2.02 / 2.05 / 1.94 |
| Holders in two regions | 12a6473 without its submitter | 0.296 / 0.299 / 0.298 | 1.007 / 0.977 / 0.994 | 1.99 / 2.00 / 1.91 |
| A holder submits | 12a6473 | 0.272 / 0.271 / 0.270 | 0.986 / 0.948 / 0.967 | 1.97 / 1.97 / 1.85 |
| Slow devices from 1 s | 6fc8a43 | 0.277 / 0.273 / 0.270 | 0.985 / 0.937 / 0.959 | 1.89 / 1.80 / 1.69 |
| A deal timeout from 0.25 s | ea953d3 | 0.274 / 0.271 / 0.271 | 0.957 / 0.929 / 0.941 | 1.96 / 1.79 / 1.68 |

One run on 200 machines at b984ca4 had 1.21 / 2.12 s. Its leader was in the smallest region, where an earlier run had
1.35 / 2.19 s. It includes changes to the ledger and the device, so it does not separate these gains.

### Holders

A large region without a surge keeps three holders, and takes two in the leader's region. The leader's own region takes them
in the region that answered its last probes first. Small regions and surges still spread the attesters by load.

[commit-latency.md](commit-latency.md) rejected near holders because the copies then span two regions. A backup in a third
region, which every server derives from the entry, now fetches a copy after the commit. Evidence thus survives the loss of all
disks in two regions, as it did in a surge, but no longer in three. Until that fetch it survives the loss of one.

| Option for the third region | Objection |
| --- | --- |
| Among the five holders | 26 ms on the path, computed. |
| A sixth holder that nobody waits for | The entry could not name it, so no fetch would find it. |

The attesters send a copy of their attestation to a holder in the leader's region, which submits the entry. The coordinator
submits the same bytes later, and the leader drops them as a retry. So there is no fallback timer, and a failed or lying
submitter costs only the gain. The leader is no submitter itself, because it is the busiest server.

Both cost messages. On the machines a ballot has 0.2 copies of attestations, and 1 KB more for the backup. The handlers of the
copies and of the backup's trigger take 0.06 ms; its fetch and fsync were not measured by themselves.

A region's loss is no slower. With the second region killed or cut off, and the leader in it or not, p99 of the casts in the
3 s before was 2.99, 3.41, 3.89 and 3.90 s, against 3.10, 3.43, 3.91 and 3.91 s (seed 1). Spare holders that replace a silent
region now also replace its attesters. Otherwise a cluster would wait for two retries.

### Slow devices and dropouts

A virtual run has three clusters beyond its p99, which is too few: [rosters-by-speed.md](rosters-by-speed.md) chose 1.5 s on
that noise. `python -m benchmarks.roster_model` has 600,000 casts. With the old rules and 0.3% slow devices it gives
a p99.9 of 12.3 s, where the machines had 12.2 s. Each row differs from the chosen one in what it names.

| Policy | Mean, s | p50 | p99 | p99.9 | Slow devices' p50 | With 0.3% at 1 to 3 s: p99 | p99.9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before: slow from 1.5 s, timeout 0.4 s | 1.190 | 1.134 | 2.08 | 3.0 | 3.1 | 2.36 | 12.3 |
| Slow from 1.5 s | 1.175 | 1.116 | 2.07 | 3.0 | 3.1 | 2.35 | 12.3 |
| **Slow from 1 s, timeout 0.25 s** | 1.170 | 1.113 | 1.98 | 4.3 | 7.8 | 2.06 | 12.8 |
| Slow from 0.8 s | 1.165 | 1.106 | 1.93 | 7.7 | 7.9 | 1.97 | 12.5 |
| Slow from 0.6 s | 1.150 | 1.088 | 1.81 | 8.1 | 7.1 | 1.93 | 10.7 |
| Slow devices wait 3 s instead of 5 | 1.170 | 1.114 | 2.02 | 3.8 | 6.0 | 2.34 | 10.6 |
| Timeout 0.2 s | 1.166 | 1.108 | 1.97 | 4.3 | 7.8 | 2.06 | 12.8 |
| Devices from 0.3 s wait 0.3 s for each other | 1.149 | 1.045 | 2.22 | 4.4 | 7.8 | 2.32 | 12.8 |

We chose 1 s, the lowest limit that holds back under 0.1% of ordinary devices. **They pay 4.7 s each**, and p99.9 rises; in the
virtual runs it went from 3.5 / 4.2 / 2.4 to 5.4 / 9.9 / 2.3 s. A limit of 0.6 s would meet the target for p99, but only by moving the
wait onto 0.6% of the voters. A surge keeps 1.5 s, since queued handshakes inflate the response times; that is a precaution, not a measurement.

A batch that fills a roster now leaves at once. With `--browser-share 0.2` (seed 1), this and the lower limit took p50 / p99 from
1.84 / 7.26 to 1.38 / 4.13 s.

The shorter deal timeout applies only in heavy traffic without a surge, where a member who is left out wrongly soon has another
cluster. It still covers one retransmission up to a round trip of 120 ms. None of the 16,000 devices of the three runs retried, but
their round trips are constant.

## Not built

| Idea | Gain | Objection |
| --- | --- | --- |
| Propose before `cluster_opened` commits | Modelled: none at p99. At p50, 3 ms if the commit takes 0.27 s, 28 ms at 0.35 s and 57 ms at 0.4 s. | A voter who casts twice could dissolve clusters, and a successor would have to check the reservation. A leader near the voters gains as much. |
| An early certificate for a few confirmed members | Computed: 30 ms | They could no longer dissolve, which weakens the [quorum](confirmation-quorum.md). |
| Attesters verify the confirmations and first releases early | Estimated: 5 ms | Four more messages for each cluster. |
| No certificate for members who have not confirmed | Estimated: 0.2 ms of CPU and 1 to 3 packets a ballot | Another timeout. |
| The coordinator is the gateway with the most members | Estimated: 0.3 ms | A gateway could attract clusters with tickets. |
| Only two holders write and acknowledge the draft by itself | Estimated: 0.15 ms, and 1 packet | Fewer copies for a successor. |
| The coordinator skips the signatures that it has checked | Estimated: 0.2 ms | An attester with a mode that skips checks. |

## Floor

Devices and lobbies alone take 0.75 s at p50: the model's 1.11 s without its 0.37 s for the servers. For p99 that is 1.6 s. The targets
therefore leave 0.25 and 0.3 s for the evidence, two ledger rounds of about 90 ms, the way to the leader and back, and all CPU time.

Of the servers' 28 ms for a ballot at peak, the attesters take 3.0 and the coordinator 1.8. Nearly all of the attesters' share is
proofs and signatures that each of them must check, since only one is sure to be honest. We saved no CPU time here.
