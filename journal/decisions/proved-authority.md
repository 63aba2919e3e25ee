# What a replica believes

## Problem

In 0.2.0 one follower could have any entry signed with three messages: an `Append` in a term that
nobody had voted for, a `FetchReply` with false verdicts, and a heartbeat. A review of the other
messages found that one peer could also evict an honest server with a forged signature, exhaust the
31-bit term, keep a dead leader alive by replay, and veto every cold start.

## Decisions and their cost

`python -m benchmarks.ledger_trust`: 200 replicas in virtual time, 55 entries a second, CPU summed
over all servers for each ballot at peak, range of three runs on a busy machine.

| Rule | CPU, ms | Added wait (by construction) |
| --- | --- | --- |
| Signed rounds and announcements | 0.76-0.92 | one verification for each hop |
| Checkpoints verified at 25 signatures a second | 0.46-0.60 | 101 verifications on one commit in 4 s |
| Log matching by root | 0.14-0.17 | none |
| MACs on acknowledgements | 0.04-0.05 | none |
| Watched submissions | 0.01 | none |
| Disk monitor | 0.01 | none |
| Signed votes | 6.1-7.2 for each server and election | that time; one round trip after a restart |

Signed `Rejoined` entries cost each server one verification for each restart, and slice proofs arise
only in a fetch; neither was timed. All rules together, on 20 real processes at 55 entries a second
(`benchmarks.ledger_fan_out`), alternating with 0.2.0:

| | p50, ms | p99, ms | Median server's CPU |
| --- | --- | --- | --- |
| 0.2.0 | 146, 149, 143 | 211, 223, 210 | 4.4, 3.9, 4.1% |
| Now | 150, 146, 144 | 217, 210, 209 | 5.0, 5.1, 5.0% |

Rejected by calculation or reasoning:

- **Verifying every checkpoint** costs about 35 ms a ballot. A follower has judged every entry under
  the root itself, so a false checkpoint commits only valid entries that are not yet durable. Devices
  verify receipts, and closing has its own certificates.
- **Signing every acknowledgement** would double the leader's verifications. A MAC suffices, since
  only the leader reads it. Its key comes from the Ed25519 keys converted to X25519, so `Replica`
  needs no second secret.
- **Judging fetched entries without a proof** is not enough. A valid but invented `TermStarted`
  would make a short log win an election. Record terms are outside the Merkle leaf, and are now
  derived from the entries.
- **Deposing on others' complaints** lets liars depose, or lets a leader censor `f` servers.
  Passing on the entry itself gives each server its own evidence.

## Departures from the design

- A veto need not supply a log. A former leader can sign a log of any length, and an honest holder
  of a committed entry may lack its checkpoint. So a checkpoint makes a veto permanent, and up to `f`
  others expire after 60 s. An honest server that replies for that long but cannot win counts as
  unreachable, which is slightly weaker than 0.2.0.
- In a cold start, voters acknowledge their own `Rejoined` entries; otherwise nobody could. The two
  disks of a duplicate then count as an old disk.

## What failed

- The first vote limit had no burst. With 21 servers a false term made each new leader campaign
  again, voters refused a second vote within 9.6 s, and no submission committed for 300 s.
- We expected an expiring veto to keep cold starts live. With fewer than three quarters of honest
  servers holding data, the quorum needs the liar's vote. Only `ruvera recover` resolves that.
- A jump in term for recoveries proved needless when its removal failed no test, and was deleted.

## Slow disks

A follower with 2.5 s fsyncs alternated between live and silent, and kept its roles. The leader
cannot tell that from a pause or a healed partition, so the follower times its own writes and
reports the result in each acknowledgement. With 8 real servers and 2,000 voters at 4,000 a minute, on
three traces, each pair run side by side:

| p99, s | Healthy | One slow follower |
| --- | --- | --- |
| Receipts before the last arrival | 2.97, 2.82, 2.80 | 2.93, 2.83, 2.81 |

Later receipts are omitted because they wait in the closing reserve. The disk was slow from the
opening on, so these runs do not measure a disk that becomes slow under load.

## Mutation testing

cosmic-ray, with its Boolean and boundary operators, made 272 mutants of 18 consensus modules; the
election, relay, liveness, store and replica modules were not among them. A fast subset of the named
tests killed 166. Most survivors move a timeout or limit by one step, or only change efficiency.
Those that weakened a safety rule got tests: the quorum conditions, truncated `Rejoined` entries,
checkpoints of another term or branch, silence before a fork's restart, and a deposed leader's queue.
The tool was not run again. We also deleted 27 checks one at a time; five lacked a test and now have
one, and one was needless.

600 seeds with malicious or duplicate replicas pass. 36 of them restart a server after a fork, and
129 stop a superseded process.
