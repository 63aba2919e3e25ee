# Batched openings, and each signature once

## Problem

Verification is 58% of a surge's roofline. `ruvera verify` took 7.6 to 8.5 ms for a reference ballot, with a target of 7.
In a profile of eight servers, the proofs and signatures of joins and drafts took about 3.1 ms of a yes/no ballot, and the handlers that store and acknowledge evidence 0.2 ms.

All times are from a shared host at a load average of 20 to 50, where one operation varies by a factor of 1.6.

## The operations

| Primitive | Best time, µs |
| --- | --- |
| Multiplication by a 128-bit or a 256-bit scalar | 22, 38 |
| Sum of points: each point; each call, which inverts once | 0.27; 4.4 |
| Decompression; parsing; serialization | 6.7; 1.1; 1.3 |
| Ed25519 verification, of which decoding the key | 47, 6 |

| One ballot's proofs | Yes/no | Reference, before | Reference, alone | Reference, in a batch |
| --- | --- | --- | --- | --- |
| 128-bit multiplications | 4 | 107 | 108 | 109 |
| Table additions | 224 | 3,744 | 1,952 | 160, and 1,792 for the batch |
| Decompressions | 2 | 3 | 3 | 3 |

Checks of a ballot on all servers, counted in a virtual election without the ledger's own signatures:

| | 8 servers, before | After | 20 servers (`f = 4`), before | After | Least for `f = 4` |
| --- | --- | --- | --- | --- | --- |
| Proofs, without deposits | 3.6 | 3.4 | 5.6 | 5.6 | 5, as with local clusters |
| Signatures in drafts | 5.5 | 2.0 | 9.6 | 4.0 | 4 deals |
| Other signatures of members | 6.6 | 6.6 | 11.0 | 11.0 | 5 headers, 1 deal, 3.2 confirmations |

## Changes

### One vector commitment for a batch

Each proof of a vector ballot has one equation `Vec(opening) = S + d*X`. The proofs now carry `S`, for 130 bytes a ballot, so the hash can be checked without it.
`crypto/opening_claims.py` checks `Vec(sum(w_j*opening_j)) = sum(w_j*(S_j + d_j*X_j))` once: for a join's two equations, a draft's 40, or a batch of deposits.

**Soundness.** The challenge covers `S`, so a proof whose equation holds is valid exactly if it was before. Let `E_j` be the difference between the sides of equation `j`.
The weights are hashed from the election key, every opening and every right side, so all `E_j` are fixed before them. The first weight is 1, and each other has 2^128 distinct values.
If only `E_1` is not zero, the sum is not zero. Otherwise take `j > 1` with `E_j` not zero, and fix the other weights. The group has prime order, so at most one `w_j` gives zero.
A false batch thus passes with a probability of at most 2^-128 for each hash, as the pad's fold does, even if all provers and the coordinator collude and know the election key.
A true batch always passes, so servers agree although they batch differently. No generator's logarithm is assumed unknown.

**Secrecy.** Anyone could compute `S` from the old proof.

**The culprit.** After a failure each equation is checked alone, and the error names the voter and the proof. That costs at most the old verification once more.

`tests/crypto/test_opening_claims.py` has the cheating provers: hidden votes in `P`, errors that cancel without weights or under earlier weights, and an `S` chosen after the challenge.
Each also shows that its forgery passes once the check that stops it is removed.

A yes/no proof is unchanged. Its vector commitment takes 33 µs, and a term of a batch would take 27 µs and 65 bytes.

### The opening attests the headers

`f + 1` servers verify each header before `cluster_opened`, and the draft's `f + 1` attesters verified it again. They now skip the voters that the committed opening lists.

**Soundness.** One of the opening's attesters is honest, and verified the header under the voter's key. It signed the cluster ID, which the draft must hash to.
An opening with `granted_keys` counts for nothing, since a recovery may have dropped the amendment of such a key. Without any, every listed header is valid under its roll key, which never changes.
Whether that key is still current is checked as before. The verifier checks every signature.

**What we nearly missed.** A join ID omits the header's signature, so the cluster ID did too. A coordinator could have had valid headers attested, and then stored garbage signatures:
a right count whose record no auditor accepts. The roster digest now covers the signatures.

### Smaller ones

- A coordinator does not verify its deals' signatures again in its own draft. A successor does, since it has the draft from a holder.
- With under 17 servers not every holder attests. Holders that are the members' gateways now come first, since they have verified those ballots.

## Gains

`benchmarks/ballot_cost.py`, clusters of 24, old and new alternately, µs a ballot:

| Role | Yes/no, before | After | Reference, before | After |
| --- | --- | --- | --- | --- |
| Gateway | 703, 700, 501 | 670, 638, 642 | 9,529, 9,304, 9,074 | 5,302, 5,182, 4,611 |
| Coordinator | 690, 674, 506 | 531, 526, 553 | 1,241, 1,236, 970 | 1,129, 869, 902 |
| Attester | 889, 888, 718 | 703, 697, 712 | 8,312, 9,949, 7,730 | 5,743, 3,938, 4,128 |

The host was faster during the third old yes/no run: its unchanged device code took 20% less. By itself, the batch gives the reference ballot's gain, and nothing for yes/no.
The skipped signatures give yes/no's: one for each attester, and one or two for the coordinator, at 47 to 100 µs. The choice of attesters saves 0.19 verifications of a ballot on 8 servers at 15,000 a minute.

`ruvera verify` of 1,500 reference ballots, start-up included, with old and new on one core at the same time: 15.2, 11.5 and 9.8 ms a ballot before, and 7.0, 6.1 and 4.7 ms after.

Eight server processes and their devices on four cores, 1,200 voters at 800 a minute, alternately. Every count was exact.

| | Reference, before | After | 0.5.0, yes/no |
| --- | --- | --- | --- |
| Server CPU for a ballot, ms | 162, 217 | 88.5, 87.5 | 42.2, 36.4 |
| Median latency, s | 2.9, 32.7 | 1.7, 1.6 | 2.6, 2.5 |

The second old run was overloaded. At this rate, idle servers and the building of tables dominate, so the ratio of 2.1 to 2.4 to 0.5.0 flatters, and **the target of 6.5 is unmeasured at a high rate**.
At 1,800 a minute, the four cores were overloaded with either version.

## What stands in the way

**Reference.** The two folds of 52 ciphertext halves are now 62% of a batch's profile, all inside libsecp256k1. No binding that we know exports its multi-scalar multiplication.
**Yes/no.** Four multiplications, five sums and 1.6 signatures take 300 µs of an attester's profile inside the libraries. No function of ours has over 35 µs.

On 200 machines at 130,000 a minute, with the batch and the skipped signatures, a profile of 17 servers gives drafts 9.6% of the process's time, the gateways' proofs 1.9%, join attestations 1.5% and completions 1.1%.
Those and the coordinator's and holders' other handlers take 21%: 4.5 of 21.2 ms, beside 15.2 ms outside the process. Each yes/no option below is thus under 1% of a ballot.

None of these was built. The figures are computed from the primitives above.

| Option | Estimate | Why not |
| --- | --- | --- |
| Bit planes, buckets or signed digits for a fold | 20 µs a point, against 22 | Each sum pays for an inversion. |
| Pippenger's method over a whole draft | 17 µs a point | Each ballot needs its own weight, which doubles the scalars' length. Without one, Wagner's attack combines the errors of several ballots. |
| Fold weights from the cluster ID | 104 multiplications for a cluster instead of for a ballot: an attester's 3 ms would be under 1 | The proof would move into the deal, only sums would be verified, and a deposit would need another proof. |
| Two slots in one ciphertext | Half of the folds and of the pad's bytes | Decryption takes minutes at 10,000,000 ballots. It is the largest remaining gain, if one party could decrypt for all. |
| All four yes/no equations in a batch | 27 µs instead of 18 to 33 for each | No gain. |
| Tables with 16-bit windows | 50 µs of 290 | 192 MB and 9 s for each process. |
| A confirmation stands for its signer's deal signature | 0.6 signatures for each attester: 0.15 ms of a ballot | A successor needs all deal signatures in the draft, so the record would hold signatures that nobody checks. |
| Skip the deal signatures | 0.25 ms | Without them, `t` malicious members could count an earlier join of a voter. |
| Three of five holders defer the draft's fsync to the completion | 0.2 ms | A successor would have two durable drafts instead of five. |
| `P` and `T1` uncompressed | 11 µs | 8% more evidence. |
| A gateway batches joins | Nothing for yes/no; 27% for the reference ballot in batches of 8 (measured) | At the goal a gateway sees under two reference joins a second. |
