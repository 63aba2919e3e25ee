# K10: a recovery lost the close

A model tester recovered from a backup that had every ballot but not the close. No server would sign that log, so there was no result.

**Cause.** The key directory required a prefix that only the data directories could supply.

**Fix.** It now also keeps the ledger's [opening](k39-new-election-key.md), and the last 4,096 entries (at most 4 MiB) before the signed close, each with a certificate. A consenting server appends them if no peer offers them, and then offers them itself.
No safety rule changed. `ruvera recover` says beforehand whether that suffices.

The report suggested signing any log with the same closing root. We did not build that: such a log has an open grace, so one more cluster or amendment would give receipts that can never be counted.

**What remains.** If every log ends before the stored entries, subtotals under the signed root are gone. Decrypting a smaller total would reveal their sum, and the signed total could not be verified, so there is no result.
Nor is there one without `Q` key directories.

**Tests.** `tests/node/test_recovered_close.py`. The random simulation no longer excuses a missing result after a recovery.

**Cost.** Up to 12 MiB in the key directory, written off the event loop at the opening, at the close and at each [later commit](k138-commits-after-the-close.md).
