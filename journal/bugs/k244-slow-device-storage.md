# K244: a device with slow storage misses every deal timeout

Two model testers found it on real processes at 240 ballots a minute, on 0.4.0 too. With an fsync of 1, 2 and 3 s, `ruvera vote` needed
4 clusters and 79 s, needed 5 clusters and 202 s, and was refused as `too_few_voters` after 285 s.

**Cause.** A deal follows a durable write, but the response time in the `Hello` omitted that write. The first cluster waited 0.4 s, and the timeout
grew more slowly than the voter's backoff. Each write also synced its directory twice. The page included a write only if the click had created the join.

**Fix.** Both clients state the duration of their latest write. The file store syncs the directory only after the rename. The servers are unchanged.
The same commands now need one cluster and 20, 32 and 48 s, and 68 s with an fsync of 4.5 s.

**Tests.** `tests/simulation/test_slow_device_storage.py`, `test_write_syncs_the_file_before_its_rename_and_the_directory_after`, and
"the Hello of a cast states the time of a slow write" in `web/tests/unit/voter.test.ts`.

**Cost.** The cluster of such a device waits for its write, at most 10 s. In one run, 2% of devices with writes of 12 s raised the other voters' p90 from 6.9 to 20.6 s.

**Remainder.** A write of over 10 s exceeds the longest deal timeout, as any timeout omits [some device](k3-slow-device.md). A deal before its write
could be repeated in a second roster after a crash, and an atomic replacement needs both fsyncs. The command names the cause instead of too few members, and
`test_device_whose_write_takes_twelve_seconds_is_counted` is expected to fail.

Chromium reopens its database after a pause, so one write of the page takes about eight fsyncs. With an fsync of 1 s the page was counted, before the fix too.
With 1.5, 3 and 6 s it said that the browser cannot store data. We did not keep a connection open, since the first access takes as many fsyncs.

**With K221.** A model review found that this message replaced the [notice about companions](k221-dropped-voters.md), and sent an exposed member to another device, which lacks the exposure count.
That member now gets the notice, and is told to move the state to a faster disk. `test_exposed_member_with_slow_storage_is_told_to_keep_the_device` failed before.
