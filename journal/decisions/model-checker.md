# The model checker

## Problem

The design's rules had been checked in a separate script, which omitted the replaced nonce, the first start and mixed
kinds of cold start. Nothing showed that `consensus/safety.py` implements those rules, or needs all its conditions.
`tests/consensus/model` drives that module itself. It was written by a model that had not written the module.

## Choices

| Choice | Reason |
| --- | --- |
| A log is a string, and its own root | A counterexample can be read, and written, without a tool. A test compares this log with `consensus/log.py`. |
| The callers refuse less than the real ones | The rules then hold without `matched_size`, suspicions or the vote policy. `process.py` lists the four assumptions that remain. |
| Minimized schedules are stored, not seeds | Each change to the adversary invalidated the seeds. All mutants now take about 3 s. |
| Mutants come from the syntax tree | A new condition has a mutant at once, and fails a test until something breaks without it. |

The invariants: all commits lie on one log; a later term's commit is no shorter, which the read barrier assumes; no
log replaces a process that never had a duplicate; and under recoveries, no term after `Q` stored closes drops the close.

## Results

No search found a violation by the production rules.

**Random:** 43,579 schedules of 50 moves in 24 scenarios, with about 290,000 commits and 1.2 million restarts, in
23 minutes of CPU. Of these, 2,012 had 25 servers and only 182 had 200, where one takes 1.5 s. With one more stale
server than the limit, the same search forks: in 2 of 84 schedules at 25 servers, and 1 of 153 at 200. So the limit is
exact, and the figure at 200 servers is weak evidence by itself.

**Exhaustive,** up to a permutation of the servers. M, C and F are the kinds of vote in a term. After `term_started` a
log has a submission (x, y), a `rejoined` (J), or nothing (-). A restart is of any server, with a synced, unsynced, old or
empty disk, and may be a duplicate.

| `n`, `f` | Terms after the first start | Entries | Restarts | States |
| --- | --- | --- | --- | --- |
| 3, 0 | The first start itself: C, then C | - | 0 | 427 |
| 3, 0 | M, C and F in one term | x, J | 1 | 14,740 |
| 3, 0 | M, then M | x, y | 0 | 22,572 |
| 3, 0 | M, then C | - | 1 | 31,798 |
| 5, 1 | M | x, y, xy | 0 | 8,124 |
| 5, 1 | M, then M | - | 0 | 3,636 |
| 5, 1 | M, then C | - | 0 | 3,221 |
| 5, 1 | M and C in one term | x, J | 1 | 15,863 |
| 6, 1 | M, then M | - | 0 | 58,472 |

Two terms with a restart and its `rejoined`, at 3 servers, had not finished after 15 minutes, and three terms not after
one. Only the random search covers those.

**Mutants:** 84. Of these, 46 break an invariant within the design's limits (43 found by the search, 3 scripted), 28
prevent progress or raise an exception, and 10 break another promise:

| Condition | Its promise |
| --- | --- |
| One vote in a term | A leader with an old disk cannot lead a term twice. Finality does not need it, since each signer signs one log. |
| A lock only with its entries | The server with the highest lock can lead. |
| The committed prefix is part of the signed log | A signature vouches for stored entries. |
| The checkpoint only grows (2 mutants) | A replayed certificate takes no commit back. |
| No `rejoined` that replaces itself | A cold start appends no invalid entry. |
| Consent lapses | One consent is for one recovery. |
| Three conditions of the upgrade | After its first two-phase commit, an older election's ordinary view changes use only locks. |

Two conditions of the design's rules have a counterexample that is no fork. Without the replaced nonce, a replayed
`rejoined` ends a healthy process. With a prepared certificate of another term, a later term commits less than an earlier one.

## Deleted conditions

| Condition | Why it is redundant |
| --- | --- |
| No ordinary round before a cold start's first commit | A round is ordinary only if its certificate commits entries, and that certificate is such a commit. |
| A commit sets the term, and counts as signed | A process never truncates a commit, so it can sign no log that contradicts it. Adopting the lock is what matters. |
| The base's term is below the view's | `begins_view` excludes a later one. A certificate of the same term already extends a valid base. |
| A term's first view stays | The signed log only grows, under any view. |
| A member signs no `rejoined` | Its nonce is in every log that it can sign, and a nonce occurs once. |
| The round's term is the current one | The statement has the view's term, so the parameter is gone. |

## An error in the design

"A server is stale from running twice until a later process rejoins" is too weak. At 4 servers, let two servers each
keep a paused process that never rejoined, while later processes rejoin one after the other. By that sentence at most one
was stale at a time. The paused processes and one lagging server then complete a cold start that drops a commit
(`test_assumptions.py`). A server stays stale until a process that has always run alone has rejoined. No rule can
enforce that, since a cold start cannot tell a paused process from a new one. The search missed this in 552 schedules;
it came from defining staleness for the model.

## The callers

Votes and signatures leave only after `call_when_durable`, which covers the term, the lock and the log in one write. A
restart reloads all three. The stored checkpoint may be 4 s old, so the model reloads only what the lock's certificate
commits. Two gaps were found by reading, and not reproduced:

- `required_prefix` is read at the start. A duplicate process that started before its server stored the close lacks it,
  so the scenario of the close has no duplicates.
- After a recovery that reuses terms, a server can fetch the recovered commit while its lock is still a dropped branch's
  higher certificate. If it campaigns before its next lock, `restore_locked_entries` raises `InvariantError`.

## Wrong guesses

- Random restarts alone never reached the limit on stale servers at 25: 1,000 schedules with one too many found no fork.
  A move that rolls back exactly the highest locks, and then elects the lowest, does.
- The first exhaustive search delivered every certificate to every process, and did not finish two terms in 20 s.
  A commit can only restrict a member. Without those steps, and without rounds that repeat a statement, it takes 1 s.
  Until then it was also unbounded, since a term could take its own certificates as bases.
- The model first attached a single-phase checkpoint to an upgraded leader's base, so that its view was refused. The search
  stayed silent; the schedule that requires progress showed it.
