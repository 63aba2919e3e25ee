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
To save time, the later rows ran only the seeds with this attack and at most eight servers, and mostly just their
first 30 s. The counts include the skipped seeds. Only the last two rows found it.

| Adversary | Seeds | Result |
| --- | --- | --- |
| Random terms, bases and slices of up to four entries | over 110 | A spliced verdict raises `KeyError` (seed 115). |
| A start probability for each entry type; withheld branches are usually dropped | over 110 | Honest servers adopt spliced verdicts, of harmless entries. |
| Slices reach the end of their branch | about 1,400 | Three such `KeyError`s. A counted voter is told "closed" (seed 280). |
| Attacks may wait until the election opens | about 3,100 | Only 12 of 173 attackers led when a subtotal arrived. |
| A malicious server is made the leader; some seeds have few faults | about 2,200 | Its other attacks get it deposed first. |
| One attack alone in 30% of the seeds; subtotals start an attack with probability 0.7 | **274** | Seed 273: every honest server publishes **35:43 for 50 ballots**. |
| Half of the attackers withhold commits instead; see below. This is the committed version. | **975** | Seed 974: an honest server commits a subtotal twice. |

No step names the faulty check or the order of entries that exploits it. But the adversary was tuned until it found
a known fault, and two successes are a poor estimate of a rate. The wrong guess was that richer attacks were needed:
started at a subtotal, the third version succeeded within 14 runs. What it lacked was the leader's office at the right
moment. An attacker that does everything at once is deposed before it matters.

## Does it find faults in the new code?

| Removed check | First failing seed |
| --- | --- |
| A seated device rejects an unproven refusal | 4 |
| A view's base is at least as high as each vote | None of about 400 at first. The attacker mostly stopped after one round, which suits a splice, but a dropped commit needs two rounds in each of two terms. With one of two profiles for each attacker: 49. |

## Findings on the two-phase ledger

| Seed | Failure | Cause and fix |
| --- | --- | --- |
| 60 at 943747b, the only failure of 1,000 | 19 timely voters uncounted | The lobby's hold was capped only when raised. After a step of the clocks it outlasted the grace. It is now capped whenever the close is recomputed. |
| 1298 | A recovery with `Q` consents never ends | A server with a replaced disk had fetched the highest lock. It could not lead, since it had no data, nor support a lower lock. It may now lead if any consenting server has data. |
| 1250, 2062 | No progress for 900 s | The harness. With one empty disk of five, the malicious server is needed, and it led just often enough that the operators saw no outage. They now recover when a disk stays empty for 120 s. |
| 1015 and three more | Voters without a receipt | The harness. A gateway may waste a cast, and these voters did not vote again. |

Left open: in seed 1250 the status says "no leader is reachable" although only a recovery helps, because the
malicious server claims to be a member.

## The final runs

No seed of 1,700 failed, which is far short of the intended 10,000: a seed takes 6.4 s of CPU. They ran on five
successive versions from 812be20 on, the last 360 (70000 to 70359) at c1e6af0. They include 493 recoveries, 133 restored
key directories, 2,049 certificates that a malicious leader assembled, and 172 seeds at 10 or 14 servers, which use
endorsers.

| Timely voters | Honest servers, 143 seeds | Attacks, 1,557 seeds |
| --- | --- | --- |
| Counted | 15,499 | 140,682 |
| Fewer than ten were left | 74, in 13 seeds | 723, in 303 seeds |
| Exposed | 0 | 536, in 51 seeds |
| Ten or more unexposed voters were left | 0; it fails the seed | 1,339, in 68 seeds |

The attack seeds have a grace of 30 s, with faults and attacks throughout, and their last voters do not vote again. They
require no receipt at the close, and the last row's causes are mostly [that short grace](last-voters.md#the-attack-seeds).

## 10,016 seeds

Seeds 0 to 10,015 then ran at 8ee6a2d. **11 failed.** None showed a wrong count, a second total or a dropped receipt.

| Seeds | Report | Cause |
| --- | --- | --- |
| 1397, 7460 | A leader lacks committed entries | The monitor. In 1397 a leader's second process relayed the first one's round. Both pass with the monitor corrected. |
| 3882 | A committed entry was replaced | The monitor. A process replayed a disk from before a recovery. It passes with the monitor corrected. |
| 8184 | An honest run's voter got `too_few_voters` | The lobby, and not the exposure rule. 31 exposed voters needed 124 companions, and 154 came in time. Most rosters spent 17 on three exposed voters, so four were left. |
| 1815, 5099, 6929, 7602 | No recovery within 900 s | A malicious leader [dropped commits that a reachable server held](recovery-lock-transfer.md). Fixed. |
| 2238, 2710, 8624 | Evidence is not on every holder within 120 s | Repair [waited for a live ledger](recovery-lock-transfer.md#evidence-during-an-outage). Fixed. |

Two later seeds left a voter without a receipt for 900 s. We corrected the scenario for both.

| Seed | Cause | Correction |
| --- | --- | --- |
| 1481 at b984ca4 | Two invented clusters stalled, so the ledger counted five voters who were never seated as exposed twice. Each needs 20 companions, and a burst had 22. The ledger cannot tell these voters from second devices. | A burst grows to at most 44 for such voters. Their receipts are still required, and come by 659 s. |
| 21052 at 4895552 | The voter's other device kept dealing invalid shares, and the penalty applies to the code. | Such a voter is exempt once reported, as in the honest scenario. |

Seed 21488 at 4895552 still failed with those corrections. The cause was in the product: an invented cluster exposes voters who
never dealt, and after two of them each needs 20 companions. The ledger's count now adds at most one exposure, and the bursts have
their former size again. A second device after two real exposures therefore gets 4 companions instead of 20.

Seed 22188 at b21fc60 found a fault in the Python client. A voter cast while a second device was confirming an earlier
receipt with other servers. The client judged by its state before that wait, discarded the result, and reconnected
without a pause until its deadline. It now judges after the wait.

### Review of the monitor's corrections

A model that had not written them found both causes right, and three exemptions wider than their cause. None could hide a
live commit that replaces another. Seeds 1397, 7460 and 3882 still pass with all three narrowed.

| Exemption | It also covered | Now |
| --- | --- | --- |
| A round that was in any relay request | The leader's own direct copies of a new round, which were checked before | Only a round that the sender was asked to relay |
| Replay of a payload once committed at that index | A changed verdict for a current entry | Only a payload and verdict that a recovery dropped |
| A halt of a server that replayed such a disk | Every later halt of that server | One halt |

## The attacks on 0.3.0

The tests drive two phases, so they cannot run on d4c5509. Each attack ran there as a one-phase script instead. The tests
are in `tests/simulation/test_scripted_attacks.py`, except one in `test_outcomes.py`.

| Attack | At d4c5509 | Test |
| --- | --- | --- |
| Spliced verdicts | Receipts 30:22, result 30:44 | `test_verdicts_of_a_dropped_branch_count_no_subtotal_twice` |
| A close after another prefix | Totals of 16 and 17 are decrypted | `test_close_after_another_prefix_decrypts_no_second_total` |
| Two election keys | No server can decrypt 52 ballots | `test_partition_during_key_generation_commits_one_election_key` |
| A replaced code | It is counted | `test_subtotal_of_a_dropped_branch_counts_no_replaced_code` |
| An unverified checkpoint | All seven honest servers lock a lost root | `test_certificate_without_a_quorum_binds_no_server_to_a_closing_root` |
| Two recoveries | Results 24:0 and 37:7 | `test_two_recoveries_by_one_leader_yield_one_total` |
| A gateway cites the close | Two counted voters read "not saved" | `test_counted_voters_get_their_receipts_although_their_gateway_cites_the_close` |
| An honest server's `term_started` | The forgery commits in that server's term | `test_entries_after_an_honest_servers_term_started_are_charged_to_their_leader` |

The last test would have passed on 0.3.0: its round did not commit there either. The attack needs the leader's own
`term_started` after the forgery, and the test now has that case too.

## 10,000 seeds on the last code

Seeds 0 to 9,999 ran at f37f356. **Two failed, both in liveness.** None showed a wrong count, a second total or a dropped receipt.

| Seed | Report | Cause, from its trace |
| --- | --- | --- |
| 5892 | An honest run's voter got `no_receipt` | Repeated losses of disks exposed the members of four clusters. Only 22 companions arrived every 40 s, so some casts timed out first. |
| 8533 | No receipt for every unexposed voter within 900 s | Invented clusters made the ledger count the voters as exposed. Three rosters of the same few then dissolved, apparently for one invalid dealer, and others took the companions. |

We tried to seat exposed voters in the order of their casts. Both seeds still failed, so we dropped that. The cause given for 8533 was wrong;
[the later diagnosis](../bugs/rare-seeds.md#the-third-run) has both.
