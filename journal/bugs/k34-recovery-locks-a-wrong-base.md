# K34: a recovery might never finish after its leader crashed

- **Found by** a [model review](../reviews/reviews-0.4.md). It was seen once in the simulator, for 60 s, before related fixes.
- **Suspected cause.** The first round locks on a base that contradicts a needed server's commit, and then its leader crashes.
- **Not reproduced.** Servers now fetch the latest commit before any lock, and a lock that contradicts it is discarded or ignored.
- **Test.** `tests/consensus/test_recovery_simulation.py` crashes leaders in a recovery's first rounds. No seed hung.
- **Cost.** None, since nothing changed for it.
