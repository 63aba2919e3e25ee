# K24: one refusal ended a cast from 265 s

**Found.** A model's review of 0.4.0, by reading. Seats are given until 275 s, and a gateway that withholds a roster can refuse even later.

**Cause.** An honest gateway refuses at 270 s and the next at 274 s. Later ones only answer with a retry-after. A device could not collect
`f + 1` refusals, so it believed one.

**Fix.** No single refusal ends a cast. After a refusal at 269.9 s or later, a retry-after beyond the deadline counts toward the `f + 1`,
and the device moves on at once. Obeying it would end the cast too. The first attempt (3fc0df8) waited until 285 s, and was reverted because
the extra ticket prolonged the lobby's next hold. The lobby now keeps an old cast's first arrival until 275 s. With 60 seeds each, the
sweeps `poisson-6` and `poisson-12` have the same stranded voters and waits before and after. The second attempt only moved the limit to
269.9 s.

**Test.** `test_too_few_voters_needs_an_honest_gateway_while_the_cast_can_succeed`,
`test_delays_beyond_the_deadline_confirm_a_late_refusal`, `test_late_refusal_of_one_gateway_does_not_keep_a_voter_from_its_roster`, and
three shared vectors for the page.

**Cost.** An honest refusal arrives about 5 s later, after `f` more connections. A device too slow for them gets `no_receipt`.
