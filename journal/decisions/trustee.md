# A trustee is a mirror that derives its duties from the ledger

**Problem.** A trustee holds a share of every deposit, on a laptop that sleeps, crashes or is started only after the close. It must finish every
set, and yet release no two sums that reveal a ballot, even if all servers lie and all other trustees sign.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What does it store? | The voters of the sets that it confirmed, and the encrypted shares. Each step compares the ledger's state with what it owes. | A durable outbox needs its own handling of a lost submission, a restart and a recovery. |
| Whose fault is a deposit that fails verification? | Unknown, so it counts as not supplied. | Reporting it as unusable at once: the deposit digest omits the deposit's own signature, so one lying holder could have honest deposits deleted. |
| What are "five minutes of asking under a live ledger"? | 60 attempts, 5 s apart, in each of which a quorum answered. | Elapsed time: a laptop that reaches only one lying server would report every deposit. |
| When has the officer resumed? | The ledger has a `voting_resumed` for a recovery that did not precede the confirmation. | "Voting is not paused": a recovery after the grace pauses nothing, so the servers alone could obtain a second sum. |
| A remembered voter while the officer is awaited | No check yet. | Unusable: two such reports delete a deposit that the resumption would have saved. |
| Who releases? | Only a trustee that has itself confirmed, as in the safety model. | Any trustee that sees `t` confirmations: not modelled. |
| Who verifies the confirmations' signatures? | The mirror, which judges every entry without trusting the servers' endorsement. | A second check before the release was written, and deleted as dead code. A test forges a certified confirmation. |
| Acting while it catches up | Never. | A wiped trustee would fetch and confirm every past set. |
| The key of a verified deposit in memory | Its number, on one branch. | Its digest: servers could record it again after the officer withdrew its key. |
| At completion | It says so, and keeps running. | Exiting ends the mirror before the record is exported, and a service would restart in a loop. |

In a fleet, the observer starts the trustees. With a separate step, a script written for 0.5.0 would start none, and its election would never close.

## Measurements

`ruvera simulate` with four trustees, one run each, on a few cores shared at a load average of about 30. The traces are from `ruvera trace --leavers 1`.
The base is the honest voters who stay for 3 s plus six round trips.

| Casts a minute, duration, servers | Faults | Base counted | `stay_p99_s` | `peer_share` |
| --- | --- | --- | --- | --- |
| 20, 90 s, 5, without trustees | | 0 of 28 | 300 | - |
| The same trace, with trustees | | 28 of 28 | 0.62 | 0 |
| 30, twice 20 s, 5 | All servers killed in between, one disk wiped | 16 of 16 | 0.30 | 0 |
| 200, 60 s, 5; 3% malicious | The leader killed, a server and a trustee wiped, another trustee down from 20 s on | 178 of 178 | 2.67 | 0.49 |
| 6,000, 25 s, 8 | | 2,295 of 2,295 | 1.97 | 0.987 |

## Limits

- A recovery after the grace has no resumption. If it drops a confirmed set, those voters stay uncounted. That needs every mirror to be unreachable during the recovery.
- A recovery's digest does not cover the entries before it. Lying servers can therefore reuse one resumption that follows a confirmation, on a branch without that set.
  The bound is the same: one further sum for each voter, with ten new exclusive deposits.
- A wiped trustee does not rebuild its record from the ledger. On the same branch, the ledger's rules exclude those voters anyway.

## Tests

`tests/trustee/test_lying_servers.py` scripts all servers and three of four trustees. Of 15 deliberate defects in the trustee's rules, it first missed one, a
resumption that precedes the set, and now finds all. The check for a repeated voter within one set has no test: the replayed rules cannot produce such a set.
