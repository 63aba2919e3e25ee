# K93: a slow disk made the ledger flap

A model tester saw the ledger leave and regain `is_live` every few seconds with an fsync of 1.7 s on a needed server. This file covers the ledger's part, not the lobby's hold.

**Cause.** Acknowledgements wait for the fsync, so the leader could not tell a long write from a crash.

**Fix.** During a write of over 0.4 s a server sends `WritePending`. If the quorum needs it, it stays live for up to 8 s after its last acknowledged round. A crash is still noticed in 1.5 s.
A server that the quorum does not need lengthens no timeout, and nobody lengthens the 15 s after which followers depose a leader that ignores an entry.

**Failed attempts.** With an fsync of 0.8 s, a write takes 0.8 or 1.6 s, so the flag for a slow disk alternated and leaders kept stepping down. It now clears only below 0.75 s.
My first version also kept a hung disk live for 8 s of every term; a server must now acknowledge once in the term.

**Tests.** `test_ledger_stays_live_without_interruption_on_a_slow_disk`, `test_hung_disk_keeps_a_leader_for_a_bounded_time`.

**Cost.** A hung disk was noticed after 8 s instead of 1.5 s, which shortened the grace. [K134](k134-disk-stalls.md) corrects that.
