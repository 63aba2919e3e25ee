# K184: a long outage, an ignored code and a reloaded page's speed

**Found.** A model tester saw the first once, and read the others.

**Cause.** The idle timeout of 30 minutes also ended a client that no server had answered, with an error. `receipt --voter N --code X`
ignored the code. A reloaded page stated a deal time of 300 ms, so a cluster waited under 1 s for a slow phone.

**Fix.** The timeout applies only after a status. The two options are mutually exclusive. A reloaded page states 2 s.

**Test.** `test_wait_for_status_outlasts_an_outage_longer_than_the_idle_timeout`, `test_code_is_not_ignored_beside_a_voter_index`; "waits
for the first status" and "states the deal time" in `voter.test.ts`.

**Cost.** In heavy traffic, a reloaded page waits up to 5 s for the batch of slow devices.
