# The cost of a ballot outside consensus

## Problem

On 200 one-core servers at 40,000 a minute, a ballot cost 42 ms of server CPU and 38 ms of device CPU.
The targets are 25 and 15 ms, and 600,000 ballots a minute. At 400,000 the busiest region's machines
were 90% busy, 53 points of it in the server process.

All figures are from shared AMD EPYC virtual machines. There one operation's CPU time varies by a
factor of 1.5 with the host's load, so we compare only variants that ran at the same time.

## Roofline

`benchmarks/crypto_primitives.py` gives about 60 us for an Ed25519 verification, 47 us for X25519,
40 us for a commitment and 185 us for the verification of either proof. A TLS handshake takes 0.8 ms
on a server and 1.3 ms on a device. With clusters of 21 and a threshold of 13:

| Servers | ms | Device | ms |
| --- | --- | --- | --- |
| Gateway: handshake, signature, two proofs | 1.2 | Two checkpoints of 101 signatures | 12.1 |
| Five attesters: 2.6 proofs and 2.6 signatures each | 3.2 | 20 signatures and key exchanges | 2.1 |
| 200 servers check five attestations of a cluster | 2.9 | 22 commitments, handshake | 2.2 |
| **Sum** | **7.3** | **Sum** | **16.4** |

**The device's target is below its roofline.** The election key's checkpoint alone takes 6 ms.

The servers' gap is in wake-ups. At peak each sees 3.3 ballots a second, so nearly every event finds
cold caches. An empty timer wake-up costs 0.2 ms, and a commit of three rows 0.7 ms more, of which a
bare `pwrite` and `fdatasync` take 0.3. Each event a second on every server adds 0.3 times its cost
to a ballot. In a profile of 20 servers at that rate, the interpreter had 42%, the kernel 16%, Ed25519
12% and secp256k1 10%. No function of ours had over 5% by itself, except those that call the curves.

## Changes

40 servers at 8,000 a minute have the same rate for each server as 200 at peak. Four builds, each with
one more change, ran side by side on 32 cores, three times: `ruvera trace --step 8000:16 --returns 0
--seed 6`, `ruvera simulate --servers 40 --workers 4`. CPU time is from second 4 to 16. Every count
was exact.

| Build | Server, ms a ballot | Mean gain | Device, ms | Mean gain |
| --- | --- | --- | --- | --- |
| Before | 31.2, 29.7, 31.4 | | 13.8, 13.3, 14.1 | |
| Shared ticks | 29.5, 28.9, 28.5 | 1.8 | 13.3, 13.4, 13.9 | noise: 0.2 |
| vodozemac | 28.8, 27.5, 28.1 | 0.9 | 12.8, 12.4, 13.2 | 0.7 |
| Fewer packets | 27.9, 26.7, 29.0 | noise | 12.7, 12.3, 13.5 | noise |

### Shared ticks

Sixteen periodic timers drifted apart and fired about 100 times a second. They now fire on multiples
of their interval from one origin, so an idle server has 12 timer wake-ups a second. The coordinator's
50 ms timer runs only during a round, and the lag is sampled every 100 ms instead of 50.

**Wrong guess.** The profile gave timers 4.9 ms, and we expected to save 4. The callbacks' own cache
misses remain.

### Ed25519

Alternating in one process, medians of 40 batches:

| Library | us | Decision |
| --- | --- | --- |
| OpenSSL, in a separate run | 139 | Slower. |
| libsodium | 83 | Still signs. |
| **vodozemac** | 62 | Chosen: a public API, 2 MB, and the cofactorless equation. |
| solders | 61 | A 35 MB blockchain toolkit. |
| ed25519-zebra | 54 | Cofactored. A subgroup check to match libsodium costs 67 us for each point. |
| qh3 | 50 | Built, then dropped: a private module of a QUIC library, whose import takes 30 ms. |

vodozemac's binding has not reached 1.0, so its version range is narrow. We reject small-order and
non-canonical points ourselves, since the library's strictness depends on its build.
`tests/crypto/test_signature_verdicts.py` compares its verdicts with libsodium's for all torsion
components. We found no binding with batch verification. awscrt has AWS-LC, but exposes no verification.

Decoding each server's key once saves another 4.5 of 46 us in a microbenchmark. Simulated devices in
one worker share those keys; a real device saves only half as much.

### Window tables on demand

A process built each generator's table at its first use. That stalled every server on its first
ballot, and a real Python device paid far more than the tables saved it. The simulator hid this, since
its devices share a process. Now the first 256 uses are constant-time multiplications, and each of the
next 32 adds a row. A fresh process's first 22 commitments take 3.1, 1.9 and 3.0 ms instead of 83, 89
and 64. The longest later call takes 3 ms.

### Packets

A rough fit to the fleet's counters gives 4% of a core for 1,000 segments a second and 2% for 1 MB a
second, outside the process. Packets are then about 70% of that cost. On loopback they are nearly free,
which is why the table shows no gain. In `tcpdump`, an open connection took 37 packets, and now 29:

| Change | Packets | Helps a browser |
| --- | --- | --- |
| The `Welcome` shares the upgrade response's packet | 2 | yes |
| The close frame waits 1 s for the device to disconnect | 2 | no |
| The server's first TLS flight carries the acknowledgement | 1 | yes |
| The client's second flight does too | 1 | no |
| The client closes with a reset | 2 | no |

Thirteen of the rest are bare acknowledgements, mostly of frames whose reply takes over 40 ms.

### Attesters in a surge

Five attesters in four regions gave every region the same share. In a surge the two least loaded other
regions now take two each. Evidence then spans three regions instead of four. Attestations for each
cluster, from 10,000 calls of `select_holders` with 200 servers:

| Region's share of voters | 40% | 30% | 20% | 10% |
| --- | --- | --- | --- | --- |
| Before | 0.99 | 0.99 | 1.00 | 1.02 |
| Two in a region | 0.31 | 0.75 | 1.25 | 1.70 |
| And a coordination cost of 9 instead of 5 | 0.12 | 0.66 | 1.42 | 1.80 |

A gateway that coordinates takes 5.7 ms for a ballot and an attester 0.9 ms; 9 adds an estimate for
the packets. At 600,000 a minute this would spare the busiest region 16% of each core. That figure is
computed, not measured.

## Frames and bytes

**Wrong guess.** We looked for a fault behind 13 to 15 frames a ballot. Steady traffic has 11.4: eight
for the protocol, `Open`, `Welcome`, the immediate answer to `Hello`, and 0.4 heartbeats. The rest
appears only over a whole short run, in which the last cluster's reserve waits for close. The answer to
`Hello` stays, because it reveals a dead connection within a round trip.

Of a ballot's 43 KB at full size, the two checkpoints take 13 KB and the roster's roll proof about
10 KB. Signatures and hashes do not compress, so we saved no bytes.

## Built and dropped

The same method, with seed 7 and a later base. Each row differs from the first by one change.

| Build | Server, ms a ballot | Device, ms |
| --- | --- | --- |
| Base | 27.1, 27.6, 28.5 | 10.9, 11.1, 11.5 |
| One SQL statement for a commit, on a plain worker thread | 27.8, 27.2, 27.3 | 11.1, 11.2, 11.4 |
| aiofastnet's direct OpenSSL engine | 26.8, 26.9, 28.3 | 10.9, 11.1, 11.5 |
| An optimized build of CPython 3.13, with its libraries | 24.8, 25.6, 26.0 | 10.2, 10.8, 10.8 |

The first two are within the noise, although a microbenchmark gave the commit a gain of 0.17 ms.
The last is no change of ours: all our other figures come from a CPython 3.11 that was built without
profile-guided optimization, and this interpreter saves a server 8%.

## Not built

- **`f + 1` signatures for the election key** would save a device 5.8 ms and 6.3 KB. But five servers
  could then substitute a key and read a cluster's sum before close, which now takes a majority.
- **Sharing a verified key among simulated devices** would improve only the figure.
- **Batched proofs** need a multi-scalar multiplication, which libsecp256k1 does not export, and
  proofs that carry their announcements.
- **One attestation for many subtotals.** At 600,000 a minute a server attests ten a second, so a
  batch within the latency budget holds one or two.
- **The coordinator's second check** of a join's and a deal's signature costs 0.12 ms, below the noise.
