# Seeds that were selected for recoveries

**Question.** About 1 fresh seed in 1,200 failed, mostly around a recovery. Which other causes remain beside [K532 and K533](../bugs/k533-partly-fetched-deposits.md)?

These runs used the scenario `trustees`, with five or six servers and at least one recovery. All but the first changed its probabilities in a temporary copy, so their seeds do not reproduce in the repository.

| Variant | First seeds | Count | Failed |
| --- | --- | --- | --- |
| Unchanged, before the fix of K533 | 47000000 | 161 | None |
| More faults, malicious trustees and repeated votes; on four commits | 47100000, 47110000, 47120000, 47130000 | 859 | One by [K536](../bugs/k536-snapshot-of-a-dropped-branch.md), one by K537 |
| Honest servers, and a trustee's fault every 2 to 10 s | 47200000 | 523 | None |
| Two recoveries, and another after a reported rollback | 47300000 | 137 | One, which led to [K535](../bugs/k534-entries-without-shares.md) |
| A mirror, while most trustees are stopped; after K535 | 47400000 | 281 | Three by an error of the variant, which drew 20 of fewer devices |

**Reading found more than these seeds did.** K534 and a late refutation of the reserve each took one directed case, and appeared in no seed.

## K537: a live period between two samples

In seed 47130357, voting resumed at 106.03 s, a tick committed at 106.18 s, and a fault stopped the servers at 106.25 s. The monitor samples every 0.25 s, and reported a tick without a live server.
The tick was true. That check now also accepts the true time of each commit on an honest server that is live by the same conditions. The other checks use only the samples, and the planted bug of a tick's date is still caught.

## What can still fail a seed

A trustee who alone remembers a dropped set counts as faulty (K468). Together with a malicious one it can block the last set until an abandonment, and no monitor excuses that. No seed showed it.
