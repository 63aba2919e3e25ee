# K63: a waiting choice cast itself behind the ballot

**Found.** A model tester, on 0.4.0. A reconnection brought the ballot back in a tab whose cast waited for the lock. That cast later ran
while the member reviewed another choice.

**Cause.** The status callback of the idle view outlived that view.

**Fix.** The callback does nothing once its view has been left.

**Test.** `recovery.test.ts`, "a reconnection does not show the ballot while a choice waits".

**Cost.** None.
