# Server CPU with more than two options

**Problem.** A ballot cost 7.3 ms of server CPU with two options and 24 ms with eight, against a
target of 10. The second figure came from an overloaded run.

## Roofline

A question with k options has k - 1 slots. In a cluster of 25, 17 members release. One verifier
does this for each slot of a ballot, at the idle-machine costs in
[crypto-primitives.md](crypto-primitives.md):

| Step | Variable-base multiplications, 28 us | Table sums, 10 us |
| --- | --- | --- |
| Ballot proof | 2 | 3 |
| Sealed share's proof | 2 | 3 |
| Release's proof | 1.36 | 2.04 |
| Interpolation | 1.36, now at about a third of the cost | |

That is 0.24 ms, or 0.73 ms on three verifiers. Several slots need one more ballot proof for their
sum. So the proofs cost at least 0.7, 2.5 and 5.4 ms with 2, 4 and 8 options. A gateway that is no
verifier of the cluster repeats the first two rows, and the sampled audit adds 0.05 verifiers for
each server. With these proofs and this library, eight options cost at least 4.7 ms more than two.

In a py-spy profile of 8 servers with eight options at 2,400 ballots a minute, multiplications took
530 samples, table sums 364, Ed25519 49, and the decoding of points 30. The sampled audit made 93
samples and the gateway 172.

## Kept: a retry asks only for the missing attestations

I expected the whole gap to be arithmetic. A count of the calls showed that an overloaded system
verified each draft over six times, not three. After 1 s without enough acknowledgements, the
coordinator asked every holder and every replacement to attest, and each attester verified the
completion again. That added load exactly when servers were slow.

Now a retry selects one more attester for each missing attestation, first among the holders that
have answered. An attester repeats its attestation without verifying again. The delay stays 1 s,
so a failed attester is replaced as early as before.

Eight servers and the devices shared three cores, with
`ruvera trace --voters 1800 --rate 12000 --options 8 --dropouts 0 --seed 9`, `--close-s 65` and
`--workers 6`. Three alternating runs of this change alone:

| | Before | After |
| --- | --- | --- |
| Verifications of each draft | 6.3, 6.4, 6.5 | 4.0, 4.2, 3.9 |
| Verifications of each completion, audits included | 7.2, 8.0, 8.9 | 5.0, 4.9, 4.3 |
| Server CPU for a ballot, ms | 47.2, 48.6, 57.5 | 35.0, 40.3, 41.5 |
| Sustained ballots a minute | 2,589, 2,558, 2,354 | 3,789, 3,186, 2,770 |
| Connected honest devices without a receipt | 14, 9, 28 | 0, 0, 3 |

## Kept: small integer weights in the interpolation

Lagrange weights over small positions are small integers times one common scalar. libsecp256k1
multiplies by a 30-bit scalar in 17.6 us and by a full one in 51 us (busy machine). This also
replaces 17 modular inversions by one.

| Verification of a completion, us for each ballot | Before | After |
| --- | --- | --- |
| 2 options | 283, 272, 274 | 238, 218, 225 |
| 8 options | 1,199, 1,073, 1,208 | 906, 840, 879 |

These are three medians of the steps of `python -m benchmarks.evidence_cpu`, with both versions
alternating in one process on a busy machine. So are the next figures.

## Rejected

| Change | Draft with 8 options, us for each ballot: before; after | Why not |
| --- | --- | --- |
| Compute all table addresses with one big integer, not with 32 cffi pointer additions | 2,412, 2,396, 2,296; 2,283, 2,384, 2,175 | About 4%, and 9% of a commitment, for raw addresses in Python. |
| `a * P + b * BASE` in one pass, through `secp256k1_ecdsa_recover` | 2,096, 1,936, 1,959; 1,969, 1,933, 1,905 | About 3%, and it needs a second path for inputs that ECDSA refuses. |
| Tables with 11-bit windows, 3 MB each | The same; 2,051, 1,977, 1,925 | No clear gain. |
| Tables with 16-bit windows, 64 MB each | The same; 2,003, 1,923, 1,901 | Half the additions gain 3%. Cache misses probably cost the rest. |

A commitment took 32 to 35 us with all three window sizes, so the device gains nothing either.

**Batch verification.** A proof carries no announcements, so it cannot be batched. The coordinator
computes them and could send them to the other two attesters. I built only the core: Pippenger's
method on `secp256k1_ec_pubkey_combine`, with 128-bit random coefficients. Curve arithmetic for the
draft of 25 ballots, in us for each ballot:

| Options | Proof by proof | One batch, best window |
| --- | --- | --- |
| 2 | 356, 351, 362 | 396, 399, 350 |
| 4 | 1,331, 1,191, 1,293 | 742, 831, 809 |
| 8 | 2,835, 1,621, 1,702 | 1,583, 846, 823 |

Each bucket costs a field inversion, so small batches gain nothing. With eight options the two
attesters would save 1.6 to 2.5 ms, before decoding the announcements. That does not reach the
target. It needs a second verifier of every proof and 2 KB more for each ballot and attester, and
the attesters would have to wait for the coordinator.

## Result

Release 0.1.0 (fcf931c) against 1fc501e, which also has the confirmation MACs and other protocol
changes. They alternated on a 32-core machine that ran nothing else. Each trace has 12 s of
arrivals: `ruvera trace --voters RATE/5 --rate RATE --options K --seed 510K`, on 8 servers with
`--close-s 16`.

| Options, ballots a minute | Server CPU, ms: before | After | p99, s: before | After |
| --- | --- | --- | --- | --- |
| 2, 40,000 | 8.1, 8.3, 8.7 | 8.1, 8.5, 8.3 | 3.2, 4.2, 3.0 | 3.6, 3.2, 3.0 |
| 4, 30,000 | Stopped after 45 s, 17.2, 12.2 | 14.4, 13.0, 13.8 | 8.1, 3.4 | 5.0, 3.8, 4.2 |
| 8, 15,000 | 29.6, 25.4, 31.3 | 23.7, 22.9, 25.1 | 8.1, 7.7, 8.4 | 5.8, 5.0, 6.2 |

**Four and eight options miss the target**, and only the gain with eight is outside the noise. Six
connected honest devices had no receipt before, and none after. The virtual CPUs waited 56 to 144 s
for the host in each old round of three runs and 15 to 44 s in each new one, which favours the new
commit. Fixed costs also weigh more in short, slow traces, so the rows overstate the cost of a slot.
