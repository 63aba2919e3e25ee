# K67: a restarted gateway sent counted members to the lobby

**Found.** A model tester, on 0.4.0. After a restart of all servers, up to 34 of 100 counted members who cast again were told "not saved".

**Cause.** The gateway looked for a receipt only when the cast arrived, and only if it was ready. It held the others, and admitted them
later without another look.

**Fix.** It looks again when it serves the queue.

**Test.** `test_restarted_gateway_sends_no_counted_voter_to_the_lobby`: 20 of 60 reached the lobby before.

**Cost.** None.
