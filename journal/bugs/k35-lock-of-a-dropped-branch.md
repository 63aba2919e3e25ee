# K35: a dropped branch's lock might crash a candidate

- **Found by** a model, [by reading](../decisions/model-checker.md).
- **Suspected cause.** After a recovery that reuses terms, a server campaigns with a dropped branch's higher lock, and `restore_locked_entries` raises `InvariantError`.
- **Not reproduced.** A lock that contradicts the latest commit is now discarded or ignored.
- **Test.** `tests/consensus/test_recovery_simulation.py` has dropped branches and reused terms. No seed raised that error.
- **Cost.** None, since nothing changed for it.
