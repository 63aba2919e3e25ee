# K713: `ruvera simulate` passed with uncounted deposits

**Fixed.** A model tester found it on starved cores: a run with 24,575 ballots and 287 uncounted deposits exited with 0.

**Cause.** `too_few_voters` required only that under ten devices had a proof and no ballot, at any turnout. A deposit whose device had left before its proof was not looked at.

**Fix.** That cause now requires that the counted ballots and the uncounted deposits together are under ten. The observer reads the closed ledger's number of uncounted deposits from the status.
Those beyond the devices with a proof have the cause `recorded`, which fails the run. A cast that ended without a proof, although the ledger has its deposit, appears under both its own reason and `recorded`.

The deterministic simulation has also lost its excuse `reserve_spent`.

**Test.** `test_uncounted_deposit_is_permitted_only_if_under_ten_members_voted` in `tests/simulator/test_uncounted.py`.

**Cost.** One more request, and one optional field in the observer's report.
