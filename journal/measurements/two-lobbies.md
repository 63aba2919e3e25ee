# The old lobby and the standing cluster on the same traces

The old lobby could be deleted once the standing cluster counted every member who stays. Both ran at a3841be3, where a manifest without trustees selected the old one.

## Method

```sh
python -m benchmarks.standing_targets --trustees 4 --output new CASE...
python -m benchmarks.standing_targets --trustees 0 --output old CASE...   # with the source of a3841be3
```

Each case is one `Simulation` on real processes, with five servers, a grace of 30 s and a roll of twice the voters, so that no reserve is unlocked early. Members leave 3 to 60 s
after their cast, log-uniformly, and 3% of the devices vanish at a random frame, except in the two smallest kinds of case. The *base* is the honest voters whose device stayed for 3 s plus six round trips.
After the result, the benchmark fetches and verifies the receipts of up to 100 of them from the running servers.

**There is one seed for each case**, on six cores of a busy machine. Sixteen light elections and some tests shared those cores, so the times are upper bounds.
No run broke a promise. With the standing cluster every sampled receipt was fetched, except one of the members lost in the starvation.

## Results

| Case | Base | Old lobby: counted | Standing cluster: counted | `stay_p99_s` | `peer_share` |
| --- | --- | --- | --- | --- | --- |
| 0.5 casts a minute, for 22 minutes | 11 | 0 | 11 | 0.49 | 0 |
| 6, for 6 minutes | 30 | 0 | 30 | 2.64 | 0 |
| 20, for 5 minutes | 87 | 0 | 87 | 2.91 | 0.21 |
| 35, for 5 minutes | 164 | 0 | 164 | 2.91 | 0.18 |
| 200, for 3 minutes | 544 | 226 | 544 | 2.79 | 0.74 |
| 1,400, for 60 s | 1,279 | 1,264 | 1,279 | 2.39 | 0.95 |
| 5,000, for 40 s | 3,087 | 3,058 | 3,087 | 1.89 | 0.98 |
| 10 who never overlap | 10 | 0 | 10 | 0.64 | 0 |
| 26 who never overlap | 26 | 0 | 26 | 2.40 | 0 |
| 40 who never overlap | 40 | 0 | 40 | 2.48 | 0 |
| 20 a minute throughout a grace of 260 s | 89 | 0 | 89 | 2.24 | 0 |
| CPU starvation, devices stay | 888 | 888 | 888 | 5.03 | 0.98 |
| CPU starvation, members leave | 832 | 731 | **829** | 4.95 | 0.92 |
| Half vanish in a rush, and a region is lost (standing cluster at aade2e61) | 1,862 | 1,035 | 1,862 | 3.33 | 0.69 |

- Members who never overlap stay 3 to 6 s beyond their round trips. Halfway, all servers are killed, and one returns with an empty disk. The next member casts 75 s later.
- In the starvation cases, 900 members cast within 10 s on eight servers, with a grace of 15 s. Every server, trustee and device worker is paused for 17% of the time, for up to 4 s at once.
  The old lobby lost connected voters in about one such run of three, so one pass says little for either lobby. Its `stay_p99_s` was 33 s.
- The rush has 3,000 casts in 60 s on eight servers. In the last 40 s half of the devices vanish at a random frame, and region 0 is down from 40 s to 100 s.
- [The peak](standing-cluster-at-peak.md) covers 40,000 a minute.

## Misses

**Three members in the starvation.** They stayed 3.5 to 3.9 s, and cast at 0.6 s and 9.5 s. A server of the first one's region was paused from 1.7 to 5.6 s. During the other two stays,
two servers and a device worker were paused for 1.7 to 2.4 s. A deposit is requested 2 s after the cast, so a pause of 1.5 s at that moment outlasts such a stay. We matched the times, and did not follow their frames.

**Saturated cores.** The first runs of two cases shared their cores with two test suites. They counted 3,078 of 3,087 at 5,000 a minute, and 801 of 832 in the starvation, and the median deposit took 4.3 and 5.4 s.
The table has the repetitions without those suites. The likely cause is that an overloaded gateway delays its deposit requests, so that they cannot feed the overload. We did not confirm it.
Either way, **servers without spare CPU do not keep the promise of 3 s**.

## A day, in virtual time

The day is an assumed one of 1,989,080 ballots. We did not replay it whole: each rate ran once with the production code on eight servers, and the shares are weighted by ballots. The last 10 s of each trace are not measured.

```sh
ruvera trace --step 1400:190 --leavers 1 --seed 1400 --output trace.csv
python -m benchmarks.virtual_latency trace.csv --servers 8 --window-s 1 180
```

| Casts a minute | Minutes of the day | Measured, s | `peer_share` | Uncounted |
| --- | --- | --- | --- | --- |
| 6 | 180 | Not measured | Taken as 0 | |
| 20 | 180 | 600 | 0.106 | 0 |
| 60 | 120 | 600 | 0.561 | 0 |
| 200 | 180 | 300 | 0.912 | 0 |
| 1,400 | 758 | 180 | 0.995 | 0 |
| 40,000 | 22 | 6 | 0.995 | 0 |

**99.0% go through peer clusters**, against a target of 98% and the model's 98.5 to 99.0%. The real runs above have lower shares at 200 and 1,400. They are short, so the first reserve, the faster turnover
before the close and the last stragglers weigh more, and their cores were shared. We did not separate those causes.

## The release

The cases ran again on a machine with a load of about 50: seed 81 at 950f0ac1, and seed 82 at 01dad48a from 1,400 a minute on. [Performance](../../docs/performance.md#members-who-leave) has the results.
At 20 and 35 casts a minute, `stay_p99_s` was 3.45 and 3.20, and 3.42 and 3.11 when repeated with a higher priority. With about 100 casts that is nearly the slowest one; we did not trace it.
The starvation's three uncounted members stayed 3.5 to 7.5 s, and left without a proof. The rush found [K520](../decisions/deposit-feedback.md#one-rate-for-all-traffic).
