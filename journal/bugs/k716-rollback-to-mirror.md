# K716: a return to the mirror's ledger picked the rolled-back one

A model tester restored snapshots while the mirror was down and the trustees ran, and followed the guide. The recovery succeeded with 0 of the mirror's 60 receipted ballots, in five of seven runs.

**Cause.** Of the mirrors' offers with equal recoveries, only the highest term was kept. Servers' contradicting commits were ordered likewise.

**Fix.** [One rule](../decisions/one-rule-for-choosing-a-ledger.md): the recovery waits, status lists the branches, and `recover --keep ROOT` names one. That file has the cost and the failed attempts.

**Tests.** `tests/simulation/test_forked_recoveries.py` forces both term orders, for mirrors and for servers, and has random forks with a monitor. `tests/end_to_end/test_rollback_guide.py` runs the guide's commands.
