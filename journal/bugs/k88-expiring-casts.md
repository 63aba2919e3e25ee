# K88: the oldest casts expire in the hold after an outage

Two model testers found it: after an outage of four minutes across the close, 5 of 17 or 19 voters were lost.

**Cause.** Line 5 was off for 20 s after an outage. Casts expired meanwhile, and nothing waited for their voters to vote again.

**Fix.** Line 5 is off for 10 s, the longest reconnection. While voters are expected, it then seats 2.5 s before the oldest cast's
timeout. An expired cast is a [lapse](k87-lapsed-tickets.md), so line 4 waits for its voter. A roster with casts at their timeout needs a claim.
The test showed a second cause: a root that had itself been paused measured an outage of 0 s, and seated 15 of 19 at once.

**Test.** `test_casts_that_grew_old_in_an_outage_join_the_last_cluster`.

**Cost.** A roster that forms at 272.5 s has no time for a second attempt.

## Open

A cast has no ticket from 275 s until its voter votes again, after 285 s. If 10 to 19 voters wait and their casts expire one after another, some
are always in that gap when the next one is due. Line 5 then seats the rest: 19 casts over 57 s lost 4 after an outage of 282 s.
Letting waiting casts expire too, within the hold's 60 s, counted all 19 when we built it. It also expired timely casts in
`test_no_cast_expires_in_the_hold_for_a_lapse` and its twin, so we did not keep it. No rule passes both: under 20 voters form one cluster, which either precedes
the next cast's timeout or waits for a voter who may never return. `test_casts_that_expire_one_after_another_at_the_end_of_an_outage_are_counted` is expected to fail.
