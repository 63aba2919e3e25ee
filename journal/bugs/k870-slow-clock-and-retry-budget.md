# K870: after an outage, a device with a slow clock slept through the grace

A model tester found it with five honest servers, as a regression of the [retry budget](../decisions/retry-budget.md).
The servers lost power for 70 s with 35 s of the grace left. Of 50 members whose clocks were five minutes slow, 18 were not counted, and of 50 with a correct clock, none.

**Cause.** The budget's limit, a third of the remaining grace, trusted the wall clock. It was 87 s instead of 12 s.

**Fix.** Both devices record the time that each Welcome states, and age it by the wall clock and by the timer. The limit uses the latest of those times and the device's clock.
A false statement can therefore only shorten a delay, to 5 s, and cannot retract a true one. A lag of up to 5 s, the existing clock tolerance, is ignored, so a correct clock behaves as before.
The queue's timeout is unchanged.

**Tests.** The K870 cases of `tests/client/test_retry_policy.py` and `web/tests/unit/voter.test.ts`. A slow clock, a step back and a second gateway's lie each fail without the fix.
The tester's script, with a grace of 130 s of which 20 s were left, lost 22 of 50 slow devices before the fix and none with it, in one run each.

**Cost.** A gateway that states a late time makes its devices retry every 5 s, as before the budget, until they restart.

**What remains.** A device without a Welcome since its start has only its clock, since the stated time is not stored.
If that clock is slow, and the device starts or reloads during an outage late in the grace, it can still return too late. That case is a strict expected failure.
A delay of 5 s for every device without a Welcome would remove the budget from the devices that an overload resets.
