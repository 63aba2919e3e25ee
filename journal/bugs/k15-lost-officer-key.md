# K15: voting cannot resume without the officer's key

A model tester ran the waiver on real processes. The result was exact, but waiting voters were told `too_few_voters`, and status still asked for the officer.

**Fix.** These voters are now told that voting has closed. A server whose operator has waived the officer says so.
Test: `test_voters_who_wait_for_a_waived_officer_are_told_that_voting_has_closed`.

**No fix is possible for the pause itself.** A recovery may have dropped a revocation, and only the officer can know. Resuming without that signature could count a revoked code,
and the promises allow a refusal but no wrong count. `test_voting_resumes_without_the_officers_key` is expected to fail.

We did not diagnose the eleventh review's failed script. `tests/ledger/test_resumption_rules.py` covers replayed waivers, and openings after one.

**Cost.** None at run time: only a reason and a status message changed.
