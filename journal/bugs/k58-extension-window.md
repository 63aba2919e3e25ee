# K58: the close overtook a waiting extension (the servers' part)

A model tester started `amend extend` during an outage of two hours. The servers closed and decrypted 2 s after their return.

**Cause.** The pause is capped at an hour, so the grace was over when the ledger returned. A short grace has the same effect.

**Fix.** A server states the end of the grace no sooner than 60 s after a recorded outage. Five outages after the grace count, so malicious servers cannot postpone the close for ever.
This is a rule for signing, so no verdict changes, and `grace_ended` still names the legal end. Nobody is admitted meanwhile; see [K91](k91-slow-clock-deadline.md).
A [late opening](k105-late-key-generation.md) counts only if it ends after the closing time.

**Tests.** `test_extension_can_commit_after_an_outage_that_outlasts_the_pause`, `test_repeated_outages_delay_the_close_by_a_bounded_time`.

**Cost.** The result comes up to 60 s later after an outage in the last minute of the grace.
