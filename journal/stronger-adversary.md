# A stronger simulated adversary

## The problem

Release 0.3.0 passed all but nine of 10,000 seeds, and yet one scripted leader made every honest server publish a
wrong count. The random adversary mutated and replayed single messages from a window of 50. It never held a
certificate back, so it never owned a signed statement that the ledger later contradicted. The monitor of verdicts
compared an index, a payload and a verdict, and not the entries before them, so it shared the product's error.

## What was built

| Part | Choice and reason |
| --- | --- |
| Archive | Every record of any age. A field is replaced by an archived one of the same name or type, so a new message needs no code. |
| Leader | Separate from the production leader, with its own logs. Patching the production leader, as the reproductions did, corrupts the attacker's own state machine, and ties each attack to private methods. The same steps serve the random and the scripted attacks. |
| Gateway | Replaces frames with refusals, archived frames and proofs from any branch, and withholds receipts until the result. |
| Operators | Back up disks, restore key directories, recover, replace halted servers, and sign the officer's resumption. |
| Monitors | A trusted verdict must have been computed after the same entries. Every "not saved" is checked, not only a device's last outcome. A withheld commit must be in the final ledger. |

Two checks changed. An entry must now be durable on `Q` servers, where a malicious one counts whether or not it
stores it; before, a majority had to store it, and seed 1038 showed malicious signers that keep no copy. The limit
on stale servers beside malicious ones is now the ledger's `Q + V - n - f - 1`, with the actual number for `f`.
The earlier limit was higher at 6, 9 and 17 servers, but those seeds never wiped a disk.

## Does it find the double count in 0.3.0?

The archive and the random sequences ran on a scratch copy of 0.3.0, with the leader's steps ported to one phase.
To save time, only seeds with this attack and at most eight servers ran, and from the fourth row on mostly just their
first 30 s, so the counts are upper bounds. Every row but the last failed to find it.

| Adversary | Seeds | Result |
| --- | --- | --- |
| Random terms, bases and slices of up to four entries | about 150 | A spliced verdict raises `KeyError` (seed 115). |
| A start probability for each entry type; withheld branches are usually dropped | about 150 | Honest servers adopt spliced verdicts, of harmless entries. |
| Slices reach the end of their branch | about 1,400 | Three such `KeyError`s. A counted voter is told "closed" (seed 280). |
| Attacks may wait until the election opens | about 3,100 | Only 12 of 173 attackers led when a subtotal arrived. |
| A malicious server is made the leader; some seeds have few faults | about 2,200 | Its other attacks get it deposed first. |
| One attack alone in 30% of the seeds; subtotals start an attack with probability 0.7 | **274** | Seed 273: every honest server publishes **35:43 for 50 ballots**. |

No step names the faulty check or the order of entries that exploits it. But the adversary was tuned until it found
a known fault, and one success is a poor estimate of a rate. The wrong guess was that richer attacks were needed:
started at a subtotal, the third version succeeded in 1 of 14 runs. What it lacked was the leader's office at the right
moment. An attacker that does everything at once is deposed before it matters.

## Findings on the two-phase ledger

| Seed | Failure | Cause and fix |
| --- | --- | --- |
| 60 at 943747b, the only failure of 1,000 | 19 timely voters uncounted | The lobby's hold was capped only when raised. After a step of the clocks it outlasted the grace. It is now capped whenever the close is recomputed. |
| 1298 | A recovery with `Q` consents never ends | A server with a replaced disk had fetched the highest lock. It could not lead, since it had no data, nor support a lower lock. It may now lead if any consenting server has data. |
| 1250, 2062 | No progress for 900 s | The harness. With one empty disk of five, the malicious server is needed, and it led just often enough that the operators saw no outage. They now recover when a disk stays empty for 120 s. |
| 1015 and five more | Voters without a receipt | The harness. A gateway may waste a cast, and these voters did not vote again. |

Left open: in seed 1250 the status says "no leader is reachable" although only a recovery helps, because the
malicious server claims to be a member.
