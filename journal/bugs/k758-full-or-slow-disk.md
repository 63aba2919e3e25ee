# K758: a full or very slow client disk prevented the vote

A model tester found both. On a full disk, a first `ruvera vote` exited at `mkdir`. With writes of 25 s, the library never delivered its deposit.

**Cause.** The directory was created outside the path of a failed write. And the client waited for each write without a limit, while a gateway waits about 20 s for the deposit.

**Fix.** A store without a directory fails each write. A write that takes over 10 s counts as failed, as it already does in the page, since no cluster waits longer. After a failure, no frame waits for the disk. A queued write that a later one supersedes is skipped, so the erasure does not queue behind it.

Skipping only the writes of an unchanged state was the tester's proposal. It would have moved the limit to about 60 s a write, and not helped a stalled disk.

**Tests.** `test_full_disk_without_a_state_directory_ends_in_a_deposit` and `test_stalled_write_ends_in_a_deposit_and_stores_no_choice` in `tests/client/test_slow_storage.py`.

**Cost.** A device whose disk stalls once for 10 s never joins a cluster.
