# K725 to K727: damage was misreported, or passed silently

A model tester found these on 0.6.0's processes. Peers repaired each, so no ballot was lost.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| K725 | One flipped bit in an evidence row stopped the server after every restart, with the advice to check the disk's space. | The value's type became TEXT, and the driver failed to decode it before the checksum was compared. | The reader takes TEXT as bytes. The checksum then passes, and the row is served. |
| K726 | A flipped bit in the WAL's last transaction dropped a synced deposit without a warning. | Only compactions advanced the generation that the log file's seal repeats. | Each transaction that stores a row advances it, and keeps the frames. |
| K726 | An empty `tally.sqlite` passed as a new disk, and the intact log was overwritten. | The log was initialized unread. | A seal of a used generation makes the directory corrupt. |
| K727 | A changed roll key made `/v1/roll/N` answer 500, and the server stayed ready. | aiohttp caught CorruptRollError. | The middleware ends the process, as the gateway does. |

For K726 a compaction in every transaction would also work, but rewrites the log's last block for each piece of evidence. A separate counter would change the seal's format. The chosen form changes no format.
Its cost: the state's row, with the latest lock, is rewritten in each such transaction, and the seal gets one unsynced write. There is no further fsync.
With a row of 20 kB and a lock of 7 kB on tmpfs, a transaction took 177 and 207 µs of CPU instead of 141 and 156, on a busy machine.
A transaction that only deletes advances nothing: with it, a delete of no row took an fsync, which `test_slow_disk_defers_wal_checkpoints_until_it_is_fast` showed.

`tests/server/test_damaged_files.py` flips bits in, truncates and empties the database, its WAL and the log. It found three more wrong remedies, all fixed: a damaged manifest digest ("another election"), a damaged column name, and a header bit that makes the file read-only.
In 100 seeds of the database's flips and 60 of the others, no value was silently wrong. Its directory is small, and has no snapshot. `tests/server/test_http_api.py::test_changed_roll_key_stops_the_server` has K727.

L7 stays: a power cut that loses the last seal, with damage to the last frame. Closing it takes a second sync in every round.
