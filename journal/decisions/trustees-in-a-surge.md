# Trustees and mirrors at 350 clusters a second

**Problem.** Deposits and the repair of losses depend on trustees and mirrors, which had been measured only with five servers at 14,000 ballots a minute.

`python -m benchmarks.trustee_surge` runs the production trustee against 200 scripted servers, each with its own port, certificate and share of the copies.
Entries have real signatures, evidence is filler, a round trip takes 60 ms, and there are no deposits. The machine had a load average of about 25.

**Roofline.** A cluster has 11 Ed25519 signatures, and five checkpoints a second add 1.5. That is about 0.8 ms here. Hashing, TLS and storing 18 KB add about 0.2 ms.

## Requests for evidence

A batch of the 40 newest subtotals was split by holder. Among 200 servers, that gave 1.4 subtotals a request, and requests took about as much CPU time as the ledger.
Now all missing subtotals wait in one queue with an index by holder. A request starts at most every 10 ms, and asks that holder of the oldest which has the most.
No request starts while the ledger is behind, and a first attempt asks only the holders.

Three alternating runs of 20 s, with the trustee and the scripted servers on one core:

| | CPU for a cluster, ms | Requests for 7,000 clusters | Servers' CPU for a cluster, ms | Ledger's delay p99, s | Missing evidence p99, clusters |
| --- | --- | --- | --- | --- | --- |
| Before | 2.34, 2.10, 2.59 | 4,800 to 4,933 | 0.52, 0.48, 0.60 | 0.47, 0.43, 0.81 | 375, 295, 1,144 |
| Grouped by holder | 1.91, 1.97, 2.03 | 849 to 952 | 0.32, 0.35, 0.34 | 0.27, 0.29, 0.34 | 308, 359, 385 |
| Before, starting 5 s late | 1.82, 2.47, 2.30 | 4,794 to 4,878 | 0.37, 0.46, 0.43 | 0.56; twice hardly ever current | |
| Grouped, starting 5 s late | 1.57, 1.49, 1.71 | 451 to 594 | 0.22, 0.22, 0.20 | 0.33, 0.22, 0.40 | |

The servers' figure is the sum over all 200, without reads from a disk: under 0.02 ms a ballot for each mirror.

| Also considered | Outcome |
| --- | --- |
| An interval of 20 ms | 1.46 ms against 2.23 in single runs of 10 s. But the last evidence came 1.2 s after its entry instead of 0.5, and a mirror promises about a second. |
| uvloop | 1.31 and 1.47 ms against 1.46 and 1.35, which is noise. Not kept. |
| Whole segments from their signers | Not built. A segment exists only 1 to 4 s after its subtotals, which is the time in which the mirror matters most. |

## Signatures

They were then 46% of the profile. A mirror with further cores now checks those of a slice of 64 or more entries in up to three worker processes. If any fails, the rules check each entry as before.
On two cores, the main process takes 1.23, 1.23 and 1.30 ms a cluster, although it makes twice the requests. Its longest stall is 0.02 to 0.04 s instead of 0.13 to 0.18, and the ledger's delay is the same.
These runs did not alternate with the earlier ones.

**Rejected: skipping the attestations under a certified verdict.** Whoever can certify a false attestation can also sign a true one, so no secrecy depends on the check.
But a trustee would then decrypt a record that `ruvera verify` rejects, and the culprits would have signed nothing.

## Verification during the vote

[The key part](trustee-key-part.md) verified only after the close. It also rehashed the roll and waited for each batch on the event loop, for 30 s at once with 10,000,000 members.
Now it verifies in ledger order as evidence arrives, in worker processes, and reports an invalid subtotal at once.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Priority | Niceness 5, which leaves the main process three quarters of a shared core | 19: on a busy computer the result would wait for other programs. |
| Progress | Stored, under a MAC of the ledger's root with the trustee's secret | A plain count would cover another branch, or come with a copied data directory. |
| The roll in a worker | The pinned roll, with its cached digest | Rehashing it takes 25 to 40 s. |

## What stands in the way

- A ballot takes about 0.66 ms to verify, so 500,000 a minute need 5.5 cores. With one spare core, 3,000,000 ballots take about 33 minutes. That rate is `ruvera verify`'s; the trustee's was not measured.
- On one core, the ledger and the evidence take two thirds. Deposits at their full rate were not measured together with that.
- An empty trustee on two cores copies 3,000,000 ballots in 198 s, of which the ledger takes 132. It fetches, checks and stores one slice after another.
- Its memory grew by 193 MB with 300,000 ballots, and by 296 MB with 3,000,000, on a roll of 10,000,000.
- The benchmark models neither bandwidth nor TCP slow start. Each slice comes from another server, on an idle connection.
