# Rounds on busy servers, and what every server pays

## Problem

On 200 one-core machines, the step from a release to its receipt took 446 ms at 40,000 ballots a minute, 652 ms at 144,000 and 1,179 ms at 255,000, while the median server was still 36% idle.
The leader was 68% busy at 40,000, half of it in the network's tunnels, where a packet costs about 0.14 ms at each end. At 412,000 it had 2% left.
Separately, every server pays for rounds and timers whether or not it has a voter.

## Profile

`python -m benchmarks.event_counts`, 200 servers at 20,000 a minute, one run before these changes. The times are those of the handlers alone.

| A mean follower | A second | ms a second |
| --- | --- | --- |
| Rounds: checks, judging and applying 42 entries | 10 (130 KB) | 8.8 |
| Syncs of the log file with their acknowledgements; of the database | 7.5; 2.7 | 1.9 |
| Acknowledgements, as a relay | 6.9 | 0.2 |
| Endorsing | 0.8 | 4.1 |
| **Read barriers**, just after a set's commit; 7 in an earlier run | **36** of 75 messages | 0.8 |
| Timers: statements 0.95, the replica 0.84, gateway health 0.83, evidence repair 0.67, load 0.42, and ten smaller ones | 70 | 5.1 |
| Clock readings; deposit copies; pings and probes | 2; 2.5; 1.7 | 0.4; 0.4; under 0.1 |

The leader handled 454 messages a second: 93 batches of acknowledgements (112 ms), 55 submissions (23 ms), 80 endorsements (17 ms), 95 link replies and 60 pongs.
With real processes, a message costs another 0.1 ms to write and about as much to read, and a sync 0.4 ms on its thread, of which the bare system calls take 0.13.

**Roofline.** A minimal follower takes 1.0 ms a round. Ours takes about 1.6 ms with its share of the relaying. A round with two entries executes 6,700 bytecodes,
and the timers 88,000 a second, nearly all once, at about 90 ns each. No function has over 3% of a round's bytecodes.

## A model of the rounds

`python -m benchmarks.loaded_rounds` runs 200 bare replicas in virtual time, with those machines' costs and random background jobs. Before the changes it gave commits of 0.31, 0.56 and 1.0 s,
and a leader that was 60 to 72% busy, which is close to the machines' figures. **The gains below are the model's.** Each is a p50 in ms, for one to four seeds, and each row adds one change.

| Change | 220 entries a second | 450 | 700 |
| --- | --- | --- | --- |
| Before | 549 to 569 | 966 to 1,048 | |
| A round's five message types are written at once, not in the loop's next iteration | 493 to 527 | 846 to 959 | |
| Relays come from the less busy half, by the servers' load reports | 474 | 674, 677 | 1,151 |
| A large round waits longer for its certificate | 505 | 753 | 789 |
| Endorsers come from the leader's region, by load | 450 to 458 | 617 to 630 | 796 to 827 |

At 70 entries a second the pacing decides, and a commit stays at 315 ms.

- **The wait.** After 0.2 s the next round left without the certificate. That certificate then arrived just too late for every later round, so a commit took twice as many rounds, which stayed large and slow.
  The longer wait matters only beyond that point. Its row is worse at 450 because that seed kept slow endorsers, which the last row corrects.
- **Endorsers** were ranked by one acknowledgement's delay, which under load mostly shows their relays' queues. Endorsing took 27 to 78 ms in different runs, and now 23 to 40.
- **A false load report** at most doubles a server's share of the relaying. Choosing from the idlest quarter gave 642 ms at 450, but would quadruple it.
- The log's frame also goes to the storage thread at once. The model has no such hand-off, so that is not measured.

| Rejected | Result |
| --- | --- |
| The leader sends to all twelve relays itself | No gain, and a busier leader. |
| Relay groups of 25; of 50; of 13 | 748 and 857; over 1,000; 26 ms less for 5% of the leader's core |
| Relays by the order of their acknowledgements | No gain: that order is mostly the relay's own order of sending. |
| A relay flushes at 80% of its group, and waits 60 ms for the rest | 30 ms less, but a quorum needs that rest after the loss of a region. |
| Every server signs every round | 20 ms less, within the noise. |
| No deferred submissions | 40 to 100 ms less at 220, but the leader is 91% busy at 450. |
| The leader leaves a certificate's signatures to the endorsers | 7 to 10% of its core and 30 to 70 ms. It could not lock its own certificate before the endorsements. **The best remaining lever.** |
| Previews of 80 entries | 882 and 968: the endorsers start too late. |
| Probes of silent servers without a certificate | Built, and reverted. Such a server acknowledged, stopped being silent, and was never asked for the signature that the quorum needed. |

## Fewer messages

| Change | Before | After |
| --- | --- | --- |
| Outside a surge the leader asks `f + 1` endorsers, and `2f` only after a late round | 80 checks of 103 signatures a second | 50 when idle; 62 in the model at 70 entries a second |
| The pings of other regions go to the servers whose link probes are due, and replace those | 155 exchanges a second on the leader | About 100, by arithmetic. No timeout changed. |
| Previews have up to 32 entries, and share a write with the signatures' preview | The leader sends 606 messages a second at 700 entries | 462 |
| Witnesses confirm a branch | 400 messages for each late receipt, at most 80 a second on each server | 10, plus five barriers in 3 s: at most 7 a second, by arithmetic |

**Witnesses.** A witness reports the root up to its last committed rejoin, and not its recovery digest. After a rollback of all servers, two branches can share that digest.
With equal roots, the reader would have counted exactly the replies that the witness counted. The price is up to five barriers for a single late receipt, and 0.3 s if a witness has failed.
A ledger entry with a nonce would also prove freshness, but every server would judge and store it. A barrier that nobody awaits any more is no longer started.

## Smaller changes, not timed alone

- The log's cache was a deque, so each proof for a receipt stepped over up to 2,048 records.
- The two states share each batch of ciphertext sums through a cache. The first snapshot shifted one state's batches for good, so every sum was computed twice. That was 3% of a cluster with two options, and grows with the slots.
- Copying a voter table of 10,000,000 stalled the event loop for 0.03 s here, and for about 0.3 s on those machines, by their profile. The snapshot's thread now copies it in slices, and undoes the changes since its start.

## Result with processes

`python -m benchmarks.cluster_feed --servers 40 --rate 16 --duration-s 15`, with the interval of 200 servers, alternating with 681404f9 on five cores of a busy machine. Every count was exact.

| Figure | Before | After |
| --- | --- | --- |
| Mean follower, % of a core | 4.73, 4.43, 3.70 | 3.95, 3.61, 3.18 |
| Median follower | 3.75, 3.54, 2.90 | 3.49, 3.16, 2.78 |
| Leader | 18.6, 18.4, 15.2 | 17.3, 16.1, 14.7 |
| Commit p99, ms | 551, 465, 412 | 440, 408, 404 |

The endorsers' share explains most of the mean's gain. The feed has no barriers and no pings.

## What stands in the way

| Tried | Result |
| --- | --- |
| Huge pages, on a part of 36 to 48 servers in the same run | Cold handlers took 0 to 15% less, in five runs. On 200 machines there was no gain. |
| aiofastnet's direct OpenSSL engine between peers | 10 µs of a write's 107, and it needs a temporary file for each connection. |
| `O_DIRECT` with `O_DSYNC`; no seal | 120 to 134 µs and 125 to 136 µs for a frame, against 132 to 159. |
| One coarse timer | They already share ten wake-ups a second. Rescheduling is 7% of their time; the rest is 15 services' own cold code, none over 1 ms a second. |

A follower's cost for a cluster did not reach 50 µs. Its profile is as in [batch application](batch-application.md): the interpreter has 64%, the voter table's cache misses 8%, and no function of ours over 6%.
Ten rounds a second cost each server about 16 ms, and a commit takes 2.5 of them, so only a longer wait buys a large saving there.

A leader never hands over for latency. In one run on 200 machines, the cold start elected a server of the worst region, and a typical cast took 1.48 s instead of 1.17 s, on slower machines.

## Changed tests

| Test | Change |
| --- | --- |
| `test_followers_verify_no_endorsed_certificate` | Expects `f + 1` requests a round instead of `2f`. A new test has two silent endorsers, and expects `2f`. |
| `test_endorsers_verify_most_signatures_before_the_certificate_exists` | Compares the last five receivers instead of eight. |
| `test_timeout_grows_after_a_region_has_stalled` | Each stall starts just after a reply. At an arbitrary time, 0.25 s spanned three pings in half of all phases, which is the timeout. Its durations and assertions are unchanged. |
