# K69: "began in time" was wrong both ways

**Found.** Two model testers, on 0.4.0. Timely members were refused after another member used the phone, or after a fast clock was
corrected. A visit before the opening allowed a start after the close.

**Cause.** The only record was the first visit's time on the device's clock. Clearing the page deleted it, and nothing else reset it.

**Fix.** The state records that a `Welcome` has allowed a cast, and clearing keeps that. Without this record, the device compares its time
since the beginning with the gateways' time since the close, which no clock offset changes. It allows 5 s if its own clock says that it was
in time. A visit before the opening is forgotten.

**Test.** `tests/protocol/test_begin_time.py`, the shared vectors, and "but not that they began" in `shared-device.test.ts`.

**Cost.** One more write of the state. A shared browser keeps the voter index and the time of a member who opened the ballot and was not
counted. A device with a slow clock and the election key can still cast before any `Welcome` arrives, as the threat model says.
