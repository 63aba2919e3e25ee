# One sum for each cluster

**Problem.** Four accomplices and a coordinator obtained two sums that differed by one ballot ([K759](../bugs/k759-two-sums-of-one-cluster.md)).

**Invariant.** A cluster releases one sum unless `t` of its members are accomplices. Those hold `t` shares of every remainder, so no rule can tolerate more.

**Decision.** A certificate has `q = t + ceil(n/4) - 1` confirmations. The coordinator already [waited for them](confirmation-quorum.md), and then sent only `t`.
For every `n` from 10 to 50, `2q - n >= t`. The check is the device's, so no takeover, recovery, lost disk or number of malicious servers affects it.

## Options

| Option | Assessment |
| --- | --- |
| A holder permits one set for each cluster | No fix: the coordinator asks another holder. |
| The ledger fixes the set before the permits | Built as a prototype: cc262ec3. The commit overlaps the confirmations, and still adds 70 to 100 ms and a third entry. It does not hold against more than `f` servers, who are the ones that can read the result. |
| The opening reserves only dealers, and only that set is permitted | Not built. It has the same limit, and a whole commit follows the deals. |
| Permits of a named committee | Not built. Tolerating two failures with `f` = 4 takes 7 signatures of 9. |
| A dealer who is left out counts as exposed | The difference is still released. |
| **The certificate has the whole quorum** | Chosen. No further message or wait. |

## A dissolve has the same overlap

`t` releases and a dissolve proof share four members too, so the larger certificate alone left the leak open through a retry. No option above closes that as it stands.

| Option | Assessment |
| --- | --- |
| A larger dissolve quorum | Tolerating seven accomplices of 12 takes all 12 signatures, and clusters dissolve because members are gone. |
| With the ledger's entry, every abort after it exposes the set | Not built. It would record these sums too, but every dissolve after a proposal would send its members to the trustees. |
| A device that has released stays exposed | Not enough: the coordinator takes its releases from members outside the set. The model's mutant `confirm_set_of_others` shows it. |
| **That, and a member confirms only a set that has it** | Chosen. The earliest sum of any combination has `t - a` honest ballots that are in no later peer sum. |

## Measurements

The baseline is ee0100fa, and each candidate is that commit with only its own change. The three rules were measured together. 3% of the devices vanish.

Virtual time (`benchmarks.virtual_latency`), in seconds. The peak has 20 servers and 40,000 casts a minute (trace seed 7591). The region's loss has 12 servers and 12,000 a minute (seeds 7591 to 7593, `--fault kill`).

| | Baseline | Chosen | Ledger entry |
| --- | --- | --- | --- |
| Peak: confirm step, p50 | 0.132 | 0.133 | 0.229 |
| Peak: receipt, p50; p99 | 0.948; 1.94 | 0.955; 1.93 | 1.046; 1.99 |
| Casts before the loss: p99 | 2.51; 2.88; 2.74 | 2.61; 3.17; 2.43 | 2.54; 3.22; 2.29 |
| Casts during the loss: p50 | 1.19; 1.19; 1.19 | 1.18; 1.18; 1.19 | 1.28; 1.27; 1.26 |
| Casts during the loss: p99 | 2.25; 2.16; 2.13 | 2.04; 2.09; 1.93 | 2.09; 2.15; 2.12 |
| Devices that retried, of about 1,500 | 23; 26; 26 | 35; 42; 25 | 33; 27; 15 |

No run aborted a cluster, exposed a device or left a member uncounted.

Real processes (`ruvera simulate --servers 5`), alternating on three cores of a shared machine. All promises held in every run.

| | Baseline | Chosen |
| --- | --- | --- |
| 3,600 a minute: p50, s | 1.045; 1.022; 1.018 | 1.044; 1.027; 1.049 |
| The servers' CPU for a ballot, ms | 15.8; 15.4; 15.7 | 16.2; 15.2; 16.0 |
| A device's bytes | 15,747; 15,737; 15,734 | 16,076; 16,067; 16,066 |
| 8,000 a minute: p50, s | 5.0; 1.6; 1.2 | 3.7; 4.3; 5.0 |
| The servers' CPU for a ballot, ms | 10.7; 10.2; 10.1 | 10.6; 10.6; 10.2 |

The higher rate saturated the three cores: in four runs, three of them with the fix, the driver itself was 1 to 8 s late. Those latencies cannot separate the fix from the machine's other load.

## Costs

- A device receives four more signatures and MACs, about 330 bytes, and stores about 1 KB more with its release.
- A set needs `q` members instead of ten, since members outside it no longer confirm. A cluster with fewer reserved dealers dissolves.
- A device that released in a cluster that then dissolves makes a fallback deposit instead of joining another cluster.
