# K55: a recovery dropped the log of release 0.3.0

A model tester recovered at the upgrade, while the only holder ran without consent. After 60 s, 20 of 40 receipted ballots were lost.

**Cause.** Single-phase checkpoints were never offered, so only the bounded wait for a claim applied.

**Fix.** They are offered like any commit. An upgrading server also offers its whole log, which can hold receipts without a certificate. Such an election assumes honest servers,
so an upgrading peer stores that offer and waits without a timeout.

**Test.** `test_recovery_fetches_an_old_log_from_a_server_without_consent`.

**Cost.** If a server with a longer log dies for good in the seconds between its offer and the transfer, the upgrade needs `recover --discard-unavailable-commits`.
