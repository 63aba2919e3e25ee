# Elections with trustees on real processes

A model that wrote none of the code ran these elections from the guides. This is no expert audit. The code was that of 1347b6b to dfe925f, on one
busy machine (load average about 35 on 32 cores), so times are rough. Each case ran once, with four trustees of whom three are needed.

## Through the commands

Each member ran `ruvera vote`, and pressed Ctrl-C once it said that they may leave. There were 3 to 5 servers, and graces of 3 to 20 s.
Every total below equals the sum of the choices that were expected to count.

| Case | Outcome |
| --- | --- |
| 30 members who never overlap; all servers killed; a wiped server; three trustees only after the close | 30 counted in one set, 5 s after the trustees' start. All fetched a receipt with the code alone. Export, `verify` and the certificate agree. |
| The same with 13, and a second restart with a wiped server after the grace | 13 counted. With two trustees, status named the other two. |
| A second device, and the same device, with another choice | Told that an earlier ballot may count; the first choice was counted. |
| Revoking, reissuing and removing a depositor | Refused, with the cause. |
| An extension in the grace; deposits with an added and a reissued code; trustees one after another, then one wiped | 14 of 14 counted. The replaced code was refused. |
| A trustee lost after its checks, another wiped, and one of five servers down | 16 of 16 counted. |
| All data directories lost while three trustees ran | The recovery kept 13 deposits, and 15 of 15 were counted. |
| A recovery dropped 19 of 24 deposits; 4 of those members voted again, 3 with another choice, and 7 others voted | 16 counted, with the new choices. The other 15 appear as non-voters, and not on the certificate. |
| A recovery after the grace, with the trustees running, who had seen a set that the servers had lost | 12 of 12 counted. |
| Six voters | Status warned before the close. None counted; result and certificate list six. |
| `abandon officer`, and `abandon operator` on 2 of 3 servers | The first was refused before the grace. Both closed after about ten minutes, and listed all 11 and 12 deposits. |

A deposit took 0.6 to 1.4 s from the start of the process if it was requested at once, and otherwise 2.6 to 3.1 s. No message called one saved.

## Through `ruvera simulate`

Faults: a killed and a paused leader, a wiped or rolled-back server, and a wiped, a paused and a rolled-back trustee. Most members left after 4 to 8 s,
and some used a second device with a random choice. The three larger traces have bursts, casts throughout the grace, and faults across its end.

| Run | Counted | Uncounted | `stay_p99_s` |
| --- | --- | --- | --- |
| 4 servers | 45 of 45 | | 2.2 |
| 5 servers | 106 of 110 | 1 cast after the grace; 3 were set to vanish | 2.8 |
| 5 servers, three questions | 108 of 110 | 1 cast after the grace; 1 was set to vanish | 2.5 |
| 5 servers, all killed 2 s before the closing time | 78 of 110 | 26 cast during the outage of 20 s or just before it, and got no proof; 6 were set to vanish | 300 |

P1 to P8 held in each. The smallest subtotal had ten ballots. No device that was told "not saved" had its ballot counted.

## Bugs, all fixed

| Symptom | Cause | Test |
| --- | --- | --- |
| After the close, `ruvera vote` told an uncounted depositor "You may leave. An earlier ballot may count", and only then "closed". | The Welcome still proved the deposit. | `test_a_deposit_that_the_close_left_uncounted_is_not_proven_again` |
| The close waited for a fourth trustee, but status and the trustees named nobody. | A check as unusable counted toward the threshold. | `test_a_trustee_who_cannot_use_a_deposit_does_not_count_toward_the_threshold` |
| In that state, the warning said "the other trustees suffice". | The same, in the monitor. | `test_status_does_not_rely_on_a_trustee_who_cannot_use_a_deposit` |
| Status said "0 uncounted" where the result said 12. | It omitted deleted deposits. | `test_status_after_the_close_includes_deleted_deposits_in_the_uncounted` |

The second and third appeared with honest parties: all data directories were lost while only two trustees ran, and a third started later.
Their fixes were checked by the tests, and not by repeating that run.

## Limits that lost ballots

- **A recovery that drops a confirmed set can empty a small election.** The trustees were stopped, and the operators passed `--discard-unavailable-commits`.
  During voting, 8 of 12 members deposited again and 4 still had their deposits, but all 12 were fallback only: the result had 0 ballots.
  After the grace, two trustees had only confirmed the set, and nothing was released. Within 6 s of the trustees' start, all 12 deposits were deleted as unusable, and the
  election closed with 0 ballots, without anyone's further consent. The operator's guide now says to start the trustees first, which counted 12 of 12.
  A trustee could instead confirm a set of exactly the same deposits again, since its sum is the same. That would cure the second case. It changes a secrecy rule, and is neither modelled nor built.
- **Deposits on lost disks.** With all data directories lost, 13 deposits that only two trustees had fetched could not be counted. Their members were still told that they
  are deposited, and cannot replace them until two trustees have failed to fetch them for five minutes.
- **A stopped trustee delays every cold start by 15 s**, since it is a mirror. Members who cast and leave in that time are not counted.

## Smaller observations

The first two are [fixed](../bugs/wrong-answers-about-deposits.md). The third text stays, since only a member who returns learns of a lost deposit.

- After the close, `helpdesk lookup` says "voted: no" of an uncounted depositor. Only the certificate and `verify` show the deposit.
- `late_trustees` says that deposits wait for a trustee even if the others have checked them all.
- "If you have none in five minutes, vote again" sends every member of a small election back, although receipts come only after the close.

## Not run

The page, malicious parties, a peak, more than five servers, other numbers of trustees, and a recovery with `--without-officer`.
A first attempt at four cases was discarded, because the tester updated the code under running servers.
