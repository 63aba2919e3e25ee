# An entry's serial waits, and the leader's region

## Problem

On 200 machines, the two steps with a commit were 72% of a cast's wait: 400 and 450 ms at 40,000 ballots a minute, and 590 and 700 ms at 146,000, with half of all CPU time idle.
One cold start also elected a server of the worst region, which cost every cast about 300 ms.

## The waits

`python -m benchmarks.loaded_rounds` now prints each wait's mean. These are **the model's** figures, in ms, for one seed, before and after the changes. Seeds differ by up to 30 ms in the total.
We estimate that the three rates are 40,000, 80,000 and 146,000 ballots a minute.

| Wait | 70 entries a second | 160 | 290 | Does safety need it? |
| --- | --- | --- | --- | --- |
| Submission, until the leader has the entry | 24, 24 | **54, 27** | **119, 52** | Only the network's 24 |
| Queue: the running round's certificate, and its pacing | 48, 46 | 64, 65 | 64, 65 | No. Halving it takes twice the rounds. |
| Pacing, twice | **10, 0** | 0, 0 | 0, 0 | No |
| Endorsement, three times | 15, 16 | 29, 27 | 20, 17 | Otherwise every server checks 103 signatures |
| Quorum, twice: relays, fsync, the relays' batching and the leader's checks | 76, 74 | 91, 94 | 104, 105 | Yes. The network takes 50. |
| Delivery of the certificate | 29, 29 | 33, 33 | 37, 36 | Yes |
| **Commit p50** | **316, 292** | **411, 391** | **483, 412** | |
| Commit p99 | 407, 386 | 616, 506 | 647, 555 | |
| Leader busy | 58%, 61% | 69%, 71% | 66%, 71% | |

The trace does not split the quorum's wait further. A receipt takes no further round.

## Changes

| Change | Gain by itself, in the model | Cost |
| --- | --- | --- |
| In a surge, three endorsers forward submissions in batches of 20 ms | At 450 entries a second, p50 630 to 520, and the submission 155 to 72 | 9% more messages on the leader |
| Without a batcher, submissions are deferred from rounds of 40 entries, not 20 | At 160, the submission 54 to 27 | 2% of the leader's core |
| Rounds are at least 0.09 s apart, not 0.1 | At 70, p50 316 to 287. With 0.075 it is the same. | Up to 11% more rounds on each of 200 servers, in light traffic |

A deferred submission waited for the next round to reach its server. From a distant region it then also missed the round after that.
A batcher can drop an entry, as a relay can. The entry then goes through a relay after 0.6 s, and its server uses no batcher for 10 s. No message format changed.

**With processes the gain is not established.** `python -m benchmarks.cluster_feed --servers 26 --duration-s 14` ran alternately on six cores of an overloaded machine. Every count was exact.

| Clusters a second | Before: p50 / p99, ms | After |
| --- | --- | --- |
| 170 | 364 / 509, 341 / 860, 371 / 930 | 345 / 509, 362 / 961, 414 / 1,774 |
| 250 | 1,676 / 9,077, 583 / 1,133, 376 / 528 | 917 / 2,084, 391 / 560, 342 / 493 |

## Rejected

The rows at 220 entries a second are against direct submissions, which had a p50 of 405 ms and a leader that was 76% busy.

| Option | Result in the model |
| --- | --- |
| Direct submissions at any rate | 565 ms at 450, with a leader that is 89% busy. Batchers give 520 and 73%. |
| Relays flush after 8 ms, not 20; or also at 60% of their group | 375 and 373 ms at 220, but the leader is 82 and 84% busy. With batchers, 10 ms gains 6 to 9 ms for 4% of its core. |
| Relays send to the signing servers first | 406 ms |
| 25% spare signers, not 10% | 393 ms, for 3% of the leader's core |
| Previews of entries outside a surge too | Built and reverted: 1 ms at 70 and 19 ms at 160, within the seeds' spread. |
| The leader checks no signature of a certificate | At most 21 ms and 7% of its core, measured by omitting the checks. It must then delay its lock until `f + 1` endorsements, and find an invalid signer after a timeout. Not built. |

**What stands in the way.** A commit is half a round in the queue, two rounds, and one more endorsement and delivery. With rounds of only the network's 50 ms, that is about 175 ms here.
Each shorter wait that remains costs the leader messages, and it is already 70% busy.

## The leader's region

**A leader still does not hand over for latency.** That is neither simple nor, in its simple form, safe:

- A leader measures only its own quorum's round trip. It needs the other regions' round trips to each other, which are new reports that `f` servers can falsify, and which load distorts by more than the 10 to 20 ms between the regions' quorums.
- A leader that steps down cannot name its successor. The order of succession starts with server 0's region, whatever its latency. Letting it name one would let malicious servers pass the role among themselves.
- A failover took a cast's p99 from 3 to over 8 s on 200 machines, so a wrong decision is expensive.

**The first election** was left only to one server, the first of the second region. If that one was down, the order of the starts decided. Candidates now yield to the first server of that region that answers, for the same 4 s at most.
With that server down, the second region won 16 of 16 simulated starts of 25 and 100 servers, against 4 of 16, and the first election took about 3 s longer.
This rule measures nothing: it helps only where the second region is a good one. Later cold starts and failovers are unchanged.

No assertion changed. Tests that use `MIN_ROUND_ENTRIES_TO_DEFER` or `MAX_ROUND_INTERVAL_S` follow the new values.
