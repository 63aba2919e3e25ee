# K728, K780: the erasure of the deposits came late, or exhausted the memory

Model testers found both on 0.6.0's processes.

**K728.** A server that got SIGTERM just after the result kept every deposit's encrypted shares, and could not start again once its keys were erased. Only a timer of 5 s erased them, and the storage dropped pending writes at its close.
The erasure now starts at the commit of the result or the cancellation, and the storage finishes a pending one before it closes.
Tests: `tests/simulation/test_share_erasure.py::test_erasure_starts_at_the_commit_of_the_result` and `tests/server/test_damaged_files.py::test_close_finishes_a_pending_erasure`.

**K780.** With 2 GB and 24,000 large deposits, every server exited with MemoryError at the end, and after each restart. `secure_delete` overwrites each page, and without `cache_spill` SQLite keeps all of them in memory until the commit.
A transaction with an erasure now spills. Erasing 400 MB took a peak of 38 MB instead of 449, and about 2 s of CPU either way. Batches would also bound the WAL and that pause of the event loop, but would have to resume after a stop.
The WAL still needs the deposits' size on disk for a moment. Test: `tests/server/test_damaged_files.py::test_erasure_does_not_keep_all_its_pages_in_memory`. The tester's run at that size was not repeated.
