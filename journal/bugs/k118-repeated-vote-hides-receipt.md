# K118: a repeated vote without servers hid the stored receipt

**Found.** A model tester. After a second `ruvera vote` during an outage, `--resume` said that there was nothing to resume.

**Cause.** A new cast moves the receipt to `earlier_receipt`, which nothing read.

**Fix.** `--resume` looks that receipt up too, and a cast that times out beside it ends with `unconfirmed_receipt`. It cannot say "saved"
without servers (k08-dropped-receipts-in-clients.md), but `--resume --output` writes the file.

**Test.** `test_repeated_cast_without_servers_keeps_the_stored_receipt` and `test_resume_without_servers_saves_the_unconfirmed_receipt`.

**Cost.** None.
