# K8: clients said "saved" for a ballot that a recovery had dropped

**Found.** A model's review of 0.4.0; model testers then showed it for `--resume`, `receipt FILE` and the page's check.

**Cause.** Such a receipt verifies forever, and these paths asked no server.

**Fix.** A stored receipt needs `f + 1` gateways again. A receipt file and a reloaded receipt screen are compared with the servers, the
record or `final/`; a denial is asked twice, since it may be 1 s old. If nothing answers, they say what they did not check. The time for
which a client trusts its own deal or look-up fell from 285 s to 15 s.

**Cut-off holders.** Our first fix only marked the receipts of a server without a quorum by a header. Seated devices, look-ups that reached no other server, and all clients of 0.4.0 still
accepted them. Such a server cannot tell an outage from a recovery, so until the close it now sends no receipt, and the header is gone. Two more paths had the same mistake:

- Between the end of the grace and the close, a Welcome needed no quorum. It carried the receipt, or the refusal `closed`.
- A paused leader that resumed listed its old followers as live for 1.5 s. After 5 s without a round, a server now waits 3 s before it trusts a round of the same term, or one that it read after its own pause.
- A malicious leader could tell a cut-off server that it was live. A request for a stored receipt now also needs a read barrier of the last 5 s.
- Such a leader could withhold a commit until after a recovery, and the cut-off server then pushed its receipt to connected devices. Pushed receipts, updates of open pages and refusals after an amendment now wait for the
  [same confirmation](k197-receipts-on-slow-disks.md). A device that arrived and first dealt within the last 5 s proves that the commit is new, so a prompt cluster waits for nothing. Redirecting open pages instead had failed: they missed their outcome after the grace.

**Test.** `tests/client/test_receipt_command.py`, `test_interrupted_casts.py`,
`test_server_without_a_quorum_neither_confirms_nor_denies_a_ballot`, `tests/simulation/test_held_casts.py`, `test_dropped_receipts.py`, and "a reloaded receipt and a receipt
file" in `pages.test.ts`.

**Cost.** `--resume` needs servers. `receipt FILE` sends the voter index to them, and waits up to 30 s on a network that drops packets. A
round of over 15 s costs `1.5 f` more connections, as does a repeated cast over 15 s after its look-up.
No receipt can be fetched while about half of the servers are down. A cast of over 5 s can take one more round trip between servers, at most once in 5 s on each gateway. A counted voter whose receipt an outage delays beyond 285 s gets `no_receipt`, and the receipt afterwards.
A repeated cast on idle servers takes 0.56 s instead of 0.42 s (simulation, 17 servers). A server of a bare quorum that answers no barrier blocks such casts, as it could by stopping.
