# K772: `export --data` hid a rollback that its inputs proved

A model tester exported rolled-back servers with a mirror's directory, a receipt and the officer's checkpoint of the lost branch. The record verified with 0.

**Cause.** A contradicting certified branch was only filed as unconfirmed, and this path never read the saved checkpoint.

**Fix.** The checkpoint of an unretired other branch, or else an unmatched saved one, goes into the record, as for [K720](k720-silent-rollback.md). `export` and `verify` exit with 3.

**Tests.** `test_close_prevails_and_the_record_shows_the_contradicting_commit`, `test_saved_checkpoint_is_compared_with_the_directories`.

**Cost.** Directories that end before the saved checkpoint also give the exit status 3.
