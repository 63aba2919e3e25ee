# Cancelling

**Problem.** A faulty election could only be stopped by switching off its servers. Nothing told the members, no record showed why, and a later
start would have decrypted the total.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| When a server stores the root | After the ledger has `Q` approvals; `Q` statements then cancel | Storing it at its own operator's consent needs one step less. But if two of five store it and the others refuse, neither root can ever get four signatures. |
| How operators consent | A command signs an entry with the key directory, while the server runs | A flag in the data directory needs `Q` restarts during the vote. Passing signature files to the officer cannot be withdrawn, and nobody sees the progress. |
| Open clusters | They end as usual, and their subtotals are never decrypted | Deleting them adds a case to every coordinator and holder. Waiting for them delays the cancellation by up to a minute. |
| Telling a device | A refusal with the proven entry, from one gateway | Agreement of `f + 1` is needless, since no recovery reverses that entry. |
| Telling the status page | `f + 1` servers agree on the reason | One server could otherwise show any text as the officer's. |
| The verifier's result | `CancelledElectionError`, with the certificate | An optional result lets an auditor's script print a valid record and read no counts. |
| Valid characters of the reason | Explicit ranges | `str.isprintable` depends on the Unicode version, so two servers could give different verdicts. |

The simulation cancels under load, and recovers all servers from disks that precede the request. The key directories then restore the cancellation, and no share is released.
No test combines a cancellation with a malicious server.
