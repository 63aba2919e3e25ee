# One rule for choosing a ledger

**Problem.** A model tester followed the guide's rollback steps on real processes, and lost every receipted ballot of a running mirror or trustee in four ways (K716 to K719).
Three places chose a branch silently: by term, by the key directory's opening and by recoveries. `export --data` had a fourth order (K721).

**Rule.** A consenting server votes only if its commits include or have retired each copy that it was shown, or if its consent names a root. No server truncates a commit, and only a recovery's voters sign it.
A recovery [retires only what it names](what-a-recovery-retires.md).
So one check before the vote suffices, and `consensus/safety.py` is unchanged. What is fetched first only decides whether an operator must empty a directory again.

| Option | Why not |
| --- | --- |
| Prefer the branch of a reported checkpoint | It silently drops the ballots cast since the rollback. The report is also lost with the emptied directories. |
| Prefer the branch with more ballots | It drops the others' ballots without consent, and an anonymous mirror's count is a claim. |
| Compare all copies by consistency proofs before any merge | It needs a new exchange with mirrors and peers, and saves at most one emptying of directories. Not built. |
| Fetch each copy without committing it | The uncommitted suffix of a long ledger has no bound. Not built. |
| Name a size and a root | The size is learned from the first commit with that root, which a server stores and offers to its peers. |
| Require the waiver only if under `t` trustees' copies are kept | Enough for released sets, but the documents promise every entry that a trustee has shown. |

**Details that tests forced.**

- The first version waited 8 s for unknown mirrors in every recovery, and so delayed the vote of a server whose links healed late. Only the opening now waits for that, and the vote waits for the opening.
- A stored missing commit of the branch that was given up delayed a named recovery by 60 s, or for ever without the consent to discard. Naming a root now clears it; a running holder offers it again.
- A consenting server exited once `f + 1` peers proved a later term. That threw out the one newer directory. Only a running ledger with a further recovery does so now.
- The root of a common prefix would have let the first upload choose. A server now refuses it while a dropped branch may extend it too.

**Limits.**

- A server's backup that lacks a recovery, and is no longer than that recovery's base, passes as a prefix without a name. It could be a short retired branch. Any running holder of something else still blocks it.
- While all directories are empty, a branch that was retired only through a report (its recovery was itself rolled back) blocks until a root is named. Its retirement is in the state, which no offer proves.
- Status lists copies of one foreign branch with different sizes separately, since it has no proof that one extends the other.
- A copy that no running holder shows is dropped as before.

**Cost.** A rollback with a running holder of the other branch takes a second consent, about a minute. So does the loss of all disks with a mirror that lacks the key directories' last commit.
`LockOffer` and a mirror's upload carry a ballot count and the proof of a close, and the data directory has one more row. Consenting servers request every peer's offer.

**Checks.** The four scripts, adapted to name a root, keep every ballot on real processes, and still lose all of them at 0.6.0. Without the wait, nine cases of the scripted tests fail, eight by the monitor.
Fresh seeds passed: 24 with two forks, 40 of the ledger's recoveries, 10 each of the honest and the malicious ledger, and 12 with trustees. So did the model's exhaustive search and its mutants.
Of 6 rollback seeds, 716203 fails before its first rollback, since one voter has only a deposit; it does so without this change too. Nothing ran with 200 servers.
