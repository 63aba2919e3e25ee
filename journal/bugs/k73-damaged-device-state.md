# K73: one flipped bit gave `wrong_code`

**Found.** A model tester, on 0.4.0. A bit of the stored join's signature was flipped. A damaged stored receipt was also returned
unverified.

**Cause.** The state had no integrity check.

**Fix.** Both stores keep two copies with a checksum, and use the intact one. A checksum alone would make the member delete the state, and
with it the exposure count. For two damaged copies, see k119-damaged-page-state.md.
A stored receipt is fetched again
(k08-dropped-receipts-in-clients.md). A state of 0.4.0 has no checksum until its next write.

**Test.** `test_damaged_copy_is_never_returned` flips each byte; "StateStore returns the intact copy" in `client.test.ts`.

**Cost.** Twice the bytes for each write. 0.4.0 cannot read the new `state.bin`.
