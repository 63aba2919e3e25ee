# The server runs its own WAL checkpoints

SQLite ignores the errors of an automatic checkpoint. With every sync of `tally.sqlite` failing, 200 commits raised nothing, and the
write-ahead log only grew.

| Option | Result |
| --- | --- |
| Keep automatic checkpoints, and stop above some WAL size | Needs a second limit, and names no cause. |
| Count the WAL's frames | Python's `sqlite3` has no WAL hook. |
| Set `journal_size_limit`, and run a passive checkpoint when the file exceeds the limit | Chosen: one `stat` for each commit. The error stops the server like any other disk failure. |

The test limits the file size, so that only the checkpoint fails.
