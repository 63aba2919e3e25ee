# K54: a recovery silently became a cold start

A model tester ran `ruvera recover` on four restored servers. No `recovered` entry followed, a revoked code was counted, and the result appeared before the extended close.

**Cause.** A candidate tried the kinds of quorum in the order of their enum, and a cold start ignored consent.

**Fix.** A candidate that sees `Q` consents starts only a recovery. A consenting server gives a cold-start or full-start vote only to a candidate with data and without consent.
That candidate's lock is at least as high, since it first fetches the highest one, so one leftover consent blocks nothing. This needs no knowledge of third servers.
The officer's side is in [its own entry](k54-resume-compares-history.md).

**Tests.** `test_start_with_a_quorum_of_consents_is_a_recovery`, `test_consenting_backups_and_empty_disks_carry_no_full_start`, `test_one_leftover_consent_does_not_prevent_a_cold_start`, and a schedule of the model.

**Cost.** An unnecessary recovery by a quorum now pauses voting until `amend resume`.
