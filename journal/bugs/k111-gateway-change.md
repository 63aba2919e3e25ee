# K111: a routine change of gateway misses the last roster

A model tester found it: with one server cut off from its peers, 1 to 4 of 30 connected voters were lost.

**Cause.** After 45 s a device changes its gateway. If the next one redirected it, it waited for a backoff of up to 5 s, which no time in the
lobby had reset. The last roster formed meanwhile.

**Fix.** The root [waits for it](k87-lapsed-tickets.md), and both devices reset their backoff on a lobby's heartbeat. Keeping the old gateway until the new one
admits the cast was then unnecessary.

**Tests.** `test_admission_to_the_lobby_resets_the_backoff`, and its twin in `web/tests/unit/voter.test.ts`.

**Cost.** Up to three more immediate connections by each waiting device when an outage recurs.
