# K24: one refusal ended a cast from 265 s

**Found.** A model's review of 0.4.0, by reading. Seats are given until 275 s.

**Cause.** The device allowed 5 s for the difference between its wall clock and the gateway's timer.

**Fix.** The cast's age is now monotonic, and a gateway's count starts no earlier than the device's. One refusal therefore suffices only
from 269.9 s, when an honest gateway refuses too.

**Open.** From 270 to 275 s another gateway could still seat the device. Moving on then was tried in 3fc0df8 and reverted, because each
honest refusal sent the lobby a ticket that prolonged the next hold. Refusing at 275 s instead would follow the device's sixth change of
gateway by under 5 s, too soon for the new gateway to rule out an outage. A malicious gateway gains nothing by the refusal that silence for
these 5 s would not give it.

**Test.** `test_too_few_voters_needs_an_honest_gateway_while_the_cast_can_succeed`; the case at 272 s is an expected failure.

**Cost.** None.
