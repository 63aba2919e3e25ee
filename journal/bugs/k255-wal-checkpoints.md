# K255: SQLite's checkpoints stopped a ledger on slow disks

- **Found by** a model tester, as a lead: with a 2.5 s fsync, leaders stepped down and status showed none. We reproduced it on five real servers at 240 casts a minute.
  After 150 s no server was live for 22 s. With 3 s in a bare quorum, the ledger stopped five times in 400 s, for up to 45 s. The manual promises a working ledger up to 3 s. No ballot was lost.
- **Cause.** Every 1,000 pages, a commit also checkpoints the write-ahead log. That takes two more fsyncs, and the next commit one more. From an fsync of 1.2 s the server counts as
  [stalled](k134-disk-stalls.md), and from 2 s its leader gives up. The simulator has no SQLite, so no test saw it. The first of the five stops had another cause: an entry took 15 s on overloaded cores.
- **Fix.** After a commit of over 0.75 s, the log may grow to 65,536 pages. The first fast commit restores the default.
- **Rejected.** A checkpoint on a second connection cannot restart the log under continuous writes. Longer timeouts would hide hung disks again.
- **Result.** At 240 casts a minute, three runs of 360 s (two with 2.5 s, one with 3 s in a bare quorum) kept their first leader, and all 4,167 casts got receipts within 144 s.
  A fourth lost its leader once, without a checkpoint, while 16 other servers shared its three cores. We did not trace that.
  At 650 a minute with 3 s, the ledger ran for 480 s. Then its leader was deposed for taking over three clusters of one voter, and 311 of 2,600 casts ended with `no_receipt`.
  That is overload: a lagging gateway admits 60 voters at once, and a cast takes 50 s.
- **Test.** `test_slow_disk_defers_wal_checkpoints_until_it_is_fast` in `tests/server/test_storage.py`, and the next one for the bound.
- **Cost.** Up to 256 MiB more disk space, and one large checkpoint when the disk recovers. A disk that stays slow still pauses the ledger at that bound, 65 times less often.
  `test_no_slow_commit_waits_for_the_checkpoint_at_the_wal_bound` is expected to fail. It lowers the bound to 8 MB and shows the checkpoint inside a commit, not the pause: the simulator has no SQLite.
