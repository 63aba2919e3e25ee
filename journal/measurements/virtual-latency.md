# Comparing latency policies in virtual time

## Problem

About 20 variants of the lobby and the round had to be compared, on a shared machine with a load
average of 40 to 58 on 32 cores. Real processes would have measured the neighbours.

## Method

`benchmarks/virtual_latency.py` replays a trace on the production `TallyNode` and `VoterClient`, on
the simulation tests' clock, network and disk: 20 servers in four regions 30 to 90 ms apart. It then
closes the election, and compares every server's decrypted counts with the counted devices' choices.
The count was exact in every run that the journal quotes.

**Virtual time excludes CPU time.** Pure verification functions are cached, so that each distinct
signature is verified once, not once for each device. A run takes about 70 s of CPU.

    for seed in 1 2 3; do
        ruvera trace --step 40000:10 --step 2500:12 --seed $seed --output trace-$seed.csv
    done
    python -m benchmarks.virtual_latency trace-{1,2,3}.csv

The figures cover the 16,596 connected devices that arrive from 1 to 9.5 s, at 40,000 a minute with
3% dropouts. The second step supplies clustermates for retries. Tables give seeds 1 / 2 / 3, in
seconds. Each variant is one commit on top of `f1126d4`, unless its entry names another base.

| Median, s | Connect | Lobby | Deal | Confirm | Commit | Cast to receipt |
| --- | --- | --- | --- | --- | --- | --- |
| `f1126d4` | 0.28 | 0.11 | 0.42 | 0.13 | 0.30 | 1.32 / 1.33 / 1.32 |

Here "connect" includes the Hello's round trip, which `ruvera simulate` counts under "join". The same
commit with 20 real server processes and no delay between regions gave p50 1.26 to 1.41 s and p99
3.35 to 3.64 s; virtual p99 is 3.29 / 3.80 / 3.18.

## Limits

- p99 rests on 55 devices a seed, and differs by 0.6 s between seeds. Compare the same seed only.
  Even then, a difference in p99 below about 0.1 s is noise.
- Casts are shifted so that each Hello arrives at its trace time. Otherwise a device with a 3 s round
  trip would join a 10 s trace after everyone else has left.
- A device that still needs a cluster after the trace ends gets no receipt. The tables report those.

## What bounds p99

The device at p99 has a 500 ms round trip and waits for five of them: three to connect, the join and
the deal. That is 2.5 s of about 3.3 s, and no lobby policy reaches it. Sending the Hello with the
WebSocket upgrade (`5628804`, made after `f1126d4`) saves one of the five. With it and the changes
chosen here, `04b59fc` has p50 1.26 / 1.26 / 1.25 and p99 2.71 / 3.13 / 2.74.

The decisions: [dropout repair](../decisions/dropout-repair.md), [forwarding](../decisions/gateway-forwarding.md),
[grace](../decisions/deal-grace.md), [slow devices](../decisions/slow-devices.md), [cluster size](../decisions/cluster-size.md),
[lobby order](../decisions/lobby-order.md), [commit latency](../decisions/commit-latency.md), [placement](../decisions/placement.md).

The benchmark later crashed unnoticed, because `verify_draft` had gained a parameter that its cache did not
accept. The tests now run it, and six other benchmarks, on small inputs (`7146b53`).
