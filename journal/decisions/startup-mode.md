# One start-up mode

**Problem.** A process's progress was spread over `is_running`, `is_ready`, `_has_latest_branch`, and the safety rules' `is_member` and `has_recovery_consent`.
Those five Booleans have 32 values, of which the code means six, and no file listed them. The code of cold start and recovery lay among that of the rounds.

## Options

| Option | Verdict |
| --- | --- |
| An enum and a table of seven transitions in `consensus/startup/mode.py`, which the context advances | Chosen. An event outside the table raises. |
| The same enum inside `safety.py` | Rejected. The mode includes the replay and an fsync, of which the rules know nothing, and each mutant is named by a condition's source. `safety.py` is unchanged, and keeps its own flags for votes and signatures. |
| Separate modes for a rejoin and a cold start | Rejected. A process does not choose: it takes whichever succeeds first, and each campaign selects its own kind of quorum. |
| Modes for the waits for peers and mirrors | Rejected. Any offer or reconnection starts them again, also in a member, and they end by a clock. They stay predicates of the offer tables, so the mode only advances. |
| Modes for `--discard-unavailable-commits` | Rejected. It would double the two recovery modes, and causes no transition. |

`mirror_slices.py` stays outside `startup/`, since running mirrors use it too.

Renamed: `Mandate` to `FirstRound`, `Excerpt` to `LedgerSegment`, `is_vouched` to `is_prevalidated`, `has_room` to `has_capacity`, `has_news` to `has_new_certificate`
and `may_have_more`, `count_branch_witnesses` to `count_required_confirmations`, and the replica's `closing_store` to `key_directory`. No stored or sent byte changed.

## Checks

- 54 seeds of the three consensus simulations sent the same 380,308 messages at the same virtual times before and after the change.
- 200 commits on 8 simulated servers take 2,773,712 Python calls instead of 2,772,808, or 0.03% more. CPU times could not resolve that on a busy machine:
  500 commits took 6.4, 5.9, 5.1 and 7.2 s before, and 7.3, 4.9, 7.3 and 7.2 s after, alternately.

## The wait for a stopped mirror

A mirror or trustee that has run and is now stopped delays every cold start by 15 s. That is a permanent limit. A restored snapshot shows nothing that happened after it,
so no stored fact can prove that the mirror has stayed away.

| Shorter wait | The rollback that it hides |
| --- | --- |
| End it once one mirror, or a majority of the trustees, has answered | Receipts wait for no mirror, so the silent one may be the only one with the last commits. |
| Forget a token after an unanswered start, or after a long silence | The snapshot is taken, the mirror returns and copies ballots, and the snapshot is restored. |
| Skip it after a clean stop | A snapshot of a stopped machine has that mark too. |
| Lower the 15 s | It covers a running mirror's idle interval of 5 s, a timeout and a retry. |

`tests/trustee/test_stopped_mirror.py` asserts the delay at two successive starts, and that the wait then saves the ballots of the first two rows.
The restart of a server beside a working leader does not wait.
