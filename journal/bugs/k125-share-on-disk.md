# K125: an encrypted share reaches a server's disk

The simulation's privacy monitor found it in fresh seeds, such as 71050, 71129 and 510017. The fix for [K4](k4-lost-rosters.md) caused it, and no release had it.

**Cause.** Gateways stored each frame that a peer called a roster, unverified. A malicious server's forgery contained an encrypted share.

**Fix.** Only a coordinator stores a roster, which it has built from verified joins. It holds the nonce and headers that a draft stores anyway, and proofs from
the server's own roll and ledger.

**Test.** `test_frame_that_a_peer_calls_a_roster_reaches_no_disk`.

**Cost.** After a crash of all servers, the roster is lost unless its coordinator returns.
