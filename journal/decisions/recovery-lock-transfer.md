# Fetching the highest lock before a recovery

## Problem

In seeds 1815, 5099, 6929 and 7602 a recovery never finished. We guessed that consent lapsed too early, since two of
them ended with servers that no longer consented. That was only a consequence.

All four begin alike. Two seconds after the consent, a malicious candidate asks for votes, and shows only those of
the old and empty disks. With its own, they are a quorum for a low base.

| Seed | Base that it chose | Commit of a reachable honest server |
| --- | --- | --- |
| 1815 | 165 entries | 207, on four servers |
| 5099 | 161 | 234, on four servers |
| 6929 | 54 | 60 |
| 7602 | 77 | 78 |

The new branch then has the highest lock, and the servers with the commits never truncate them. Neither side is a
quorum without the malicious server, and too few servers prove the fork for anyone to halt.

**This is an error in the design, and not only of liveness.** One malicious server could drop receipts that a
consenting server still held, where the guide promises the most advanced reachable log. Only honest candidates waited
for higher locks. With restored disks the same worked as a cold start, which leaves no `recovered` entry. The monitors
missed it because they allowed any loss during a recovery. A first recovery must now keep every commit on an honest disk.
On the workload below, that check fails 1 of 200 runs before the fix, and none of 699 after it.

## Options

Only the last was built.

| Option | Judgement |
| --- | --- |
| Consent lasts longer | It does not resolve the conflict. It also lets a later recovery count consent that nobody gave for it. |
| Followers refuse a base below a reported lock | A malicious server can claim or withhold a lock, so the refusal must expire. Operators consent minutes apart, so the attacker can let it expire before an honest candidate has a quorum. |
| A consenting server fetches the highest offered lock before it votes | Its own vote then forces those entries into the base. The timeout covers only a transfer, which needs no quorum. `safety.py` is unchanged. |

Two additions cover what remains:

- A commit is offered as well as a lock. A leader may withhold the recovery's commit from one server, after the others
  have used their consent.
- A consenting server halts on `f + 1` proofs of a later, contradicting commit, instead of `Q`. One proof is too few,
  since a malicious server may hold a dropped commit of a reused term. Status names the contradiction from the first proof.

## Measurements

Each run has two losses of disks in a row, with the branch attack always on. Times are virtual, from the consent until
every honest server is live.

| | Runs | Not finished in 400 s | Median, p99 of the others | Runs that needed a second consent |
| --- | --- | --- | --- | --- |
| Before | 400 | 2 | 4, 83 s | 3 |
| After | 1,000 | 0 | 13, 78 s | 4 |

The median rose because a consenting server now always polls for 10 s. We removed 13 of the new conditions one at a
time. Five broke no test at first; each now does.

## What is left

- A malicious leader can finish a recovery without the `rejoined` entry of an empty server, and then stop. The operators
  must consent again. That is the documented limit that a cold start may need the malicious servers.
- A malicious server that alone holds a later commit can give it to one server just as the others vote. That server
  then halts, or its status says to replace its disk.

## Evidence during an outage

Seeds 2238, 2710 and 8624 are one case. After the result, one disk of five is wiped and the malicious server withholds its
votes. The wiped server has fetched the whole log, but repair ran only on a live ledger, which took a recovery. It now
also scans every 30 s during an outage. Those scans do not count for readiness, since the log may be incomplete.

## Status

- A member's claim counted at face value, so a malicious member made status say "no leader is reachable". After 10 s
  without progress, and if a reachable server is no member, `f` claims are now discounted, and status points to `ruvera recover`.
- With five servers, one down and one with fsyncs of 2.5 s, status now names that disk. It still commits nothing. Longer
  timeouts would not help voters: an acknowledgement may wait for two fsyncs, which exceeds the 3 s lag up to which a
  server is live, and gateways need a live quorum. We did not build that variant.

## A lost officer's key

After a recovery before the end of the grace, voting waits for the officer's signature for good. We kept that. Only the
officer knows whether an amendment was dropped. Resuming without them could count a withdrawn code, and closing without
them could ignore an extension. The promises allow a refusal, and not a wrong count. But `ruvera recover` mentioned the officer
only after the consent. It now warns before it asks, and `manifest create` says to back the key up.
