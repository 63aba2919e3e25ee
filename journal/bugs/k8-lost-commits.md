# K8: commits of which no server has a copy

A recovery now keeps every commit that a reachable server can prove, and the close from the key directories. If every copy is destroyed, its ballots are lost. We considered restoring them from the members' receipts, and built nothing, for these reasons.

- A receipt holds one subtotal and a Merkle path. The log also needs every entry between the subtotals, such as openings, aborts and amendments. A path has only their hashes, so receipts cannot rebuild the log.
- The subtotal could be appended as a new entry instead. But a sum cannot be split, and its members are free to vote again from the recovery on. Once one of them has, counting it counts that member twice, and removing that member needs the ballot in the clear.
- Pausing until all receipts are in does not help, since no server knows which ones exist.
- The subtotal's evidence was on the lost disks. Without it, no auditor can check that the sum consists of valid ballots.

So the product can only make the loss explicit. It needs `Q` operators' consent, is in the record and on the certificate, and pauses voting until the officer resumes.
A server with a dropped log is never ready beside the recovered ledger. `test_recovery_keeps_commits_that_no_disk_holds` is expected to fail.

**Cost.** None, since the product is unchanged.
