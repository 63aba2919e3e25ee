# K72: the page stated what it did not know

**Found.** A model tester, on 0.4.0. "You have not voted yet" to a counted member while no server answered; "another tab" with a full
`localStorage`; "may still be saved" for a revoked code in the grace; "You began in time" for a newcomer with a slow clock.

**Cause.** A fixed text; a failed write that read as another member's tag; `too_late` tested before `wrong_code`; trust in the device's
clock.

**Fix.** The review speaks only of this ballot, since even one gateway's `Welcome` proves no absence. A tab records the tag that it reads
back; with none it cannot see other members, so it asks for the owner after it was hidden. The key is tested first. For the clock, see
k69-began-in-time.md.

**Test.** "the ballot opens while every server is silent" in `pages.test.ts`, "with a full localStorage" in `shared-device.test.ts`, and
`tests/protocol/test_begin_time.py`.

**Cost.** One message to translate again.
