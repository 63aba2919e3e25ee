# Testing the checks that a server leaves to others

## Problem

[Aggregate MACs, endorsers](round-pacing.md) and [witnesses](loaded-rounds.md) let a server skip a check because one of `f + 1` others is honest. The [model checker](model-checker.md) covers none of them.
Their directed tests each change one message, and the malicious simulation gives each malicious server only its own key, so no test had `f` servers that act together.
`tests/consensus/delegation` was written by a model that had not written those modules.

## Choices

| Option | Decision |
| --- | --- |
| Extend the model checker | Not built. It drives `safety.py`, which assumes verified certificates. The three rules consist of cryptography, timers and messages, so a model would have copied them. |
| Random attacks alone | Kept as a second layer. Within four seeds they detected 7 of 8 sampled planted bugs, but not `newest_report_sets_age`, and a seed takes about 10 s. |
| Fixed lists of attacks on 25 real replicas | Chosen. The four scenarios take 2 to 3 s together, and a seed changes only delays and roles. |

The adversary has the keys of `f` servers, reads every server's state, and replays honest replies. It resets a follower's suspicion before each forged round, since a suspicion expires.

**The monitors fail at the first step, not at the commit or the receipt.**

- A malicious leader can commit an inadmissible entry, in a round without endorsements. Every server then judges it, so "no inadmissible entry commits" holds only under an honest leader.
  The property is that no honest server *skips the checks* of one.
- A recovery takes 10 s and a confirmation lasts 5 s. A witness's age is at most 3 s, so a bug that ignores it could not produce a receipt from a dropped branch.
  The monitor instead requires that fewer than `Q` servers are malicious, or have been without their committed process for 5 s.
  The witnesses' scenario also runs a real recovery that drops a commit, and requires that the old branch is not confirmed.

## Results

No run found a violation by the product. The runs used commits from e2af3586 to ba84e5ce, on three cores of a busy machine.

| Run | Seeds | Extent |
| --- | --- | --- |
| `scenarios` | 0 to 40 | Each seed has 87 rounds of a malicious leader, 120 changed by a relay, a surge, and a recovery that drops a commit. |
| `planted-bugs` | 0 to 9 | All 47 were detected with each seed: 17 by the leader's scenario, 15 by the relay's, 6 by the endorsers' and 9 by the witnesses'. |
| `random` | 0 to 47, 100 to 127 | 72 of these were counted: 1,540 faults, 54 recoveries, 17,677 forged rounds, 72,184 changed rounds, 43,064 false reports and 13,872 committed entries. |

The 54 tests add 45 s of CPU time to the suite.

**The model checker** ran on e2af3586. `safety.py` and the model were the same in ba84e5ce, on which the last row ran.

| Mode | Extent | Violations |
| --- | --- | --- |
| `exhaustive` | All 12 bounds: 161,607 states in 139 s | None |
| `mutants` | Every stored counterexample still applied, so nothing was searched. | |
| `random --seconds 25 --first-seed 6000000` | All 20 scenarios: 15,428 schedules, of which 38 had 200 servers; 102,594 commits and 396,361 restarts | None |
| `random --seconds 170 --first-seed 7000000` | `cold:200:4` and `members:200:4`: 233 schedules | None |

## Not covered

- No gateway runs. The monitor reads the barrier's flag and callback, on which a gateway's late receipt depends.
- The state machine is a stub. That `is_prevalidated` skips only what `is_admissible` checks was read in `ledger/rules/`, and not tested here.
- There are always 25 servers, with equal clock rates and no duplicate process. The random recoveries drop no commit; only the witnesses' scenario does.
- Some conditions have no planted bug, because by reading they protect only progress or repeat another check: the leader's verification of an endorsement's signature,
  an endorser's check of the sender, and the signer's index in a MAC. Nor is there one for a witness that reports newer nonces than it counted, or that dates a barrier by its end.

## What failed

- The first random runs injected faults from the start. In 2 of 14 seeds nothing committed, so no attack ran, and the seeds passed. Faults now begin once the cluster is live.
- The first planted bug for repeated endorsements also corrupted the signers' indexes, so the ledger stalled before any violation. Each bug must now raise the violation that it names.
