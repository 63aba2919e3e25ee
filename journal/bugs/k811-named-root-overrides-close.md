# K811: a recovery dropped a close that a running server's key directory proved

A model tester restored all machines from snapshots after the result, put back one server's newer directories, and named the root of the open branch.
The guide's next step moved that server's data directory aside. The recovery succeeded, and the two decrypted totals differed by one ballot, which revealed it.

**Cause.** An offer proved a close only from the data directory. The server with the newer key directory withheld its own vote, but a quorum did not need it.

**Fix.** If its log has no committed close, a server offers the one in its key directory's segments, with an inclusion proof that it derives from the segment's multiproof.
A consenting server that has verified one does not vote until its ledger has a close, with or without a named root. One that has signed a close itself keeps its own rule.

**Test.** `test_recovery_drops_no_close_that_only_one_key_directory_proves`, which then recovers the closed branch and its total.

**Rejected.** A refusal in `ruvera recover --keep` stops only that one server. An unproved claim of a close would let one malicious server block every recovery.

**Limits.** The server must run, and its key directory must hold the committed close entry: its signature on a close that it never saw committed proves nothing to the others.

**Cost.** No new field or message: the proof uses the offer's `summary.close`, and only for a peer that requests every offer. If no copy of the closed branch is left, there is no recovery while that server runs.
