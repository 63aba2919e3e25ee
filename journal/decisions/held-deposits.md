# Held deposits, and when to record them

**Problem.** A gateway kept a deposit only in memory until the ledger had it, so a restart lost members who had left ([L13](../bugs/l13-held-deposits-in-memory.md)).
That also forbade a small budget for recording, and 35 fallbacks a second could be all of the traffic ([K573](../bugs/k573-recorded-fallbacks.md)).

All runs on real processes shared a virtual machine with other load tests, and its speed varied by about a third. Each cell is one run.

## The store

**Invariant.** A received deposit stays in its gateway's backlog, on disk, until the committed ledger has a deposit of the voter, counts the voter, or can never take it. The recorder works on a copy.

| Question | Decision |
| --- | --- |
| Cost | Nothing is verified. The changes of one tick share a transaction. Its CPU time was not measured alone. |
| Bound | One row for each voter, of at most a frame. Memory keeps only the voter's index, so the forced recording above 5,000 is gone. |
| Secrecy | Holders store the same ciphertexts. A subtotal deletes its voters' rows. The rows share the holders' key prefix, so the erasure at the result covers them, also in the write-ahead log. |
| An older deposit returns | The ledger never replaces a deposit or a receipt, and skips a withdrawn key, so the gateway deletes the row without an upload. If the ledger has nothing of the voter yet, it is recorded, as after a long congestion, and the [order of casts](order-of-casts.md) applies. |
| A recovery | The rows stay, and wait until voting resumes, since the officer may restore a grant. If the recovery dropped a later receipt, the older deposit counts, as a pending one would. |
| A replayed Hello | A deposit that would replace a row is verified first. |
| Holders refuse a fallback | It returns to the backlog. Exclusive deposits have their own batches and slots, and an upgrade withdraws an unattested fallback. |

| Five starved servers, two of them killed for 5 s | Before | With the store alone | With all changes |
| --- | --- | --- | --- |
| Uncounted, of those who left between deposit and proof | 69 of 361 | 0 of 378 | Not run |
| The same, killed in the grace | 74 of 353 | 0 of 602 | 0 of 839 |

`benchmarks.overload kill` counted all 4,550 members. The killed server held 469 deposits.

A copy on a second server was not built. It alone would survive a gateway that stays down past the grace, and it would remove the trade-off below.

## The budget

22 servers and the devices share two cores, at 25 casts a second. Eight busy loops run from 6 to 16 s. The cells are the median cast in seconds, by when it began. It is about 1 s without a shortage.

| Fallbacks that an uncongested gateway records | 16 to 26 s | 46 to 54 s | Recorded, of the casts from 26 to 36 s |
| --- | --- | --- | --- |
| **35 a second, and all of departed or slow devices** | 11.4; 19.2 | 4.0; 9.5 | 40%; 47% |
| The same with the store, without the exception for slow devices | 14.8 | 14.1 | 54% |
| From a load of 40%, a tenth of the seated casts, and all of departed devices | 15.1 | 16.6 | 20% |
| That tenth for departed devices too, with a burst of at least four | 10.4; 6.8; 9.6; 16.4; 14.3; 8.9 | 4.0; 0.9; 0.9; 9.0; 8.6; 0.9 | 7 to 13% |
| With a burst of at least one | 10.4; 7.8; 10.1; 6.5 | 0.9; 0.8; 0.9; 2.0 | 5 to 10% |
| Only from a load of 60% or a lag of 15 ms (70072e9a) | 19.3; 11.3; 12.1 | 13.9; 7.3; 5.5 | 10 to 30% |
| None at all | 4.5; 3.6 | 0.9; 0.8 | 0% |

Later runs include other changes, the device's timer among them: the last two of the fourth row, the fifth row after its first run, the sixth, and the second run of the last.

At 20 casts a second, the last window had 3.1 and 0.9 s with the sixth row, and 1.1 s before. At the tester's 30 a second, which exceeded these cores' capacity, the median was 51 s with the fifth row, and 107 s before.

- We guessed that the rate was the cause. The exception for departed devices mattered as much, since a device that changes its gateway looks departed.
- The share is of seated casts, which a meter already counts, and not of completed ones. It thus grows when clusters fail.
- The fifth row met the target in three of four runs, but lost members in the rush of `benchmarks.standing_targets`. There half of the devices vanish, and a region is killed until after the grace. On three cores, its servers have the same load as above, and a lag of 5 to 25 ms instead of 15 to 45.

| The rush on three cores | Counted | `stay_p99_s` |
| --- | --- | --- |
| Before | 1,841 of 1,841 | 4.5 |
| No budget below congestion | 1,841 of 1,841; 1,835 of 1,835 | 5.5; 5.7 |
| The budget from a load of 40% | 1,833 of 1,841 | Over 1% left without a proof. |
| From 60% or 15 ms | 1,841 of 1,841; 1,831 of 1,835 | Over 1% left without a proof. |

Without faults, 1,400 and 5,000 casts a minute on those cores counted everyone, with a `stay_p99_s` of 2.3 and 4.4. The latter was 2.0 before, and the cause was not separated from the other changes.

**No share was kept.** The fifth row trades members for speed. The sixth has two thresholds that were fitted to these runs, still lost members, and showed no gain over the first.
So the rule of 0.6.0 stays, and K573 is open. A share needs a second copy of each held deposit first, so that waiting loses nobody.

## The grace

Recording a fallback costs about three times as much as serving its queued cast. Five servers on one core had three times their capacity for 60 s, until the close (`benchmarks.overload threefold`).

| From the closing time, a congested gateway records | Stored a second in the next two 30 s | Queue empty at | Counted of 6,650 |
| --- | --- | --- | --- |
| Everything | 5 to 15, in the CPU model | Not run here | |
| The departed members' fallbacks. The others wait until the last 20 s. | 28; 26 | 230 s | 6,649 |
| Nothing for half of the grace, and then as above | 53; 55 | About 140 s | 6,650 |

The second row's driver had one core, which it saturated, and the third's had two. Another model's runs of the second row gave 22 and 12, and of the final rule 64.

The third row lost members in the test of one gateway with a slow disk. So **it applies only while a majority has a backlog**, which can pause the grace. A minority records everything from the closing time.

## A region's loss near the capacity (L21)

The case of [starved-hosts.md](starved-hosts.md#a-regions-loss-near-the-capacity), seeds 1 to 3, had a p99 of 10.4, 9.5 and 9.5 s before, and 8.1, 9.0 and 8.1 s with the store, the budget and the devices' retry limit.
The budget is not the reason: in seed 1, the run was identical with 35 a second, since these gateways are congested. L21 stays open.
