# K152: a wiped substitute was ready without its copies

- **Found by** a model tester, by reading; reproduced in the simulator. `/readyz` thus allowed the next disk's replacement too early.
- **Cause.** After a start, a server waits 60 s before it substitutes for a holder that is down, although it may have done so before.
- **Fix.** A server that starts substitutes at once for those that are down.
- **Failed attempt.** Doing so only with an empty disk missed backups, and restarts during the repair, as a model tester showed.
- **Failed attempt.** Counting those servers as lost would also excuse their silence, and bring back [K108](k108-ready-without-evidence.md).
- **Test.** `test_wiped_substitute_is_ready_only_with_its_copy` in `tests/node/test_evidence_repair.py`.
- **Cost.** A server that starts while others are down fetches and stores copies for them, even if they return within 60 s. It is ready only after that.
- **Rerun at 3c110ef.** The tester's script passes, but it allows 10% of the rows to be missing, and one server lacked 2 of 86. So we compared each key in 12 more repairs.
  Three servers then lacked four copies. All four were surplus: the server was neither a holder nor a substitute of that subtotal.
