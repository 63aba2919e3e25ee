# K8: clients said "saved" for a ballot that a recovery had dropped

**Found.** A model's review of 0.4.0; model testers then showed it for `--resume`, `receipt FILE` and the page's check.

**Cause.** Such a receipt verifies forever, and these paths asked no server.

**Fix.** A stored receipt needs `f + 1` gateways again. A receipt file and a reloaded receipt screen are compared with the servers, the
record or `final/`; a denial is asked twice, since it may be 1 s old. If nothing answers, they say what they did not check. The time for
which a client trusts its own deal or look-up fell from 285 s to 15 s. A server without a quorum marks its receipts with `Ruvera-No-Quorum`,
and ends no new cast with one. Checks ignore marked receipts, and look-ups use them last.

**Open.** Servers that hold the ballot and run on, cut off from the recovered ones, still send it to a cast that has dealt, and to a look-up
that reaches no server with a quorum. A client cannot tell that from an outage, in which receipts must be served.

**Test.** `tests/client/test_receipt_command.py`, `test_interrupted_casts.py`,
`test_receipt_of_a_server_without_a_quorum_is_the_last_resort`, `tests/simulation/test_held_casts.py`, and "a reloaded receipt and a receipt
file" in `pages.test.ts`.

**Cost.** `--resume` needs servers. `receipt FILE` sends the voter index to them, and waits up to 30 s on a network that drops packets. A
round of over 15 s costs `1.5 f` more connections, as does a repeated cast over 15 s after its look-up.
