# K881: a deposit from before the opening was counted

**Fixed before any release.** A model tester found it on real processes, in the first version of [the device's timer](../decisions/device-timer.md).

A member answered `ruvera vote` 31 s before the opening, while two of five servers were paused. That ballot was counted instead of the one that the member cast after the opening.

**Cause.** An unavailable gateway redirects or holds a cast before it checks the period, and only its request had made a device deposit. Now the device deposited by itself.
The gateway kept that deposit until the holders attested it at the opening. The device also accepted no `not_open` after a deposit.

**Fix.** A gateway keeps no deposit before the opening time, and redirects a held cast that sends one. A device that casts early starts no timer until a gateway accepts the cast.

**Cost.** A device whose clock is before the opening, and that has had no `welcome`, waits for its first heartbeat.

**Tests.** `test_gateway_keeps_no_deposit_for_the_opening` and `test_cast_before_the_opening_deposits_only_once_a_gateway_accepts_it`.
