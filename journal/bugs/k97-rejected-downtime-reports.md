# K97: rejected downtime reports filled the ledger

A model tester saw 60 rejected entries a minute after a short outage during key generation.

**Cause.** A server repeats its report until it is accepted, and the ledger accepts none before the key exists.

**Fix.** It reports nothing until then. **Test.** `test_outage_during_key_generation_adds_no_rejected_report`. **Cost.** None.
