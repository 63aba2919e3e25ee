# K201: a version 4 payload in a log of 0.4.0 kept servers from rejoining

- **Found by** a model tester, by reading. We reproduced it in the simulation, with a decoder that lacks version 4 in place of 0.4.0.
- **Cause.** A malicious server can store such a payload under 0.4.0, as `malformed`. After the upgrade, a server that fetched it without a proof of its commit judged it again. Its root then differed, and it never rejoined. No count was wrong.
- **Fix.** That verdict is kept in a fetched lock and below a view's base, which certificates cover. A leader that gives it to a new entry is suspected. Two records with different such verdicts now conflict, so an uncertified one is replaced.
- **Tests.** `tests/node/test_old_verdicts.py`.
- **Cost.** One comparison for each merged entry.
