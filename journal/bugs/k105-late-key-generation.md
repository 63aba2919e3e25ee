# K105: a late key generation was no outage

A model tester started two of five servers only after the grace. The servers generated the key and closed within 4 s, with no ballot and "Outages: none". All 24 waiting voters were lost.

**Cause.** A server without a stored time took key generation as a first start, and a live ledger without a key counted as uptime.

**Fix.** The time from `opens_at` until the key exists is downtime, which removes the special case.

**Test.** `test_late_key_generation_is_an_outage_that_pauses_the_grace`.

**Cost.** An election whose servers start at `opens_at` now has a short, true outage on its certificate.
