# K154: a holder in a crash loop got no substitute

- **Found by** a model tester of 0.4.0, by reading; reproduced in the simulator.
- **Cause.** Each moment of being live restarted the 60 s after which its copies are replaced.
- **Fix.** Only 20 s of being live restart them.
- **Test.** `test_holder_in_a_crash_loop_gets_a_substitute` in `tests/node/test_evidence_repair.py`.
- **Cost.** Two brief failures under 20 s apart count as one, so a holder that fails that often for 60 s has its evidence copied.
