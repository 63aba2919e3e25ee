# K29: malicious servers pause the grace

Found by a model's [review](reviews-0.4.md).

**Fixed: small pauses lengthened the grace by half.** Servers counted only pauses of 5 s within one interval. They now add up all pauses after a leader's first, and depose it at 5 s.
Test: `test_leader_that_pauses_the_grace_in_small_steps_is_deposed`. It costs an honest leader its role after two or three further short outages in the grace.

**Open.**

- Each malicious leader still gets its first pause, and the one for which it is deposed. A server that its leader omits cannot tell that from a lost quorum. A threshold of `majority + f` reports would exclude it,
  but exceeds `Q` (105 against 103 of 200), so a bare quorum could record no real outage. That would lose timely voters, whereas a false pause admits late ones.
  `test_leader_cannot_pause_the_grace_while_servers_admit_voters` is the expected failure.
- For the same reason, a lower threshold cannot protect a bare quorum whose malicious members withhold their reports: it makes false pauses easier.
- A modified client can begin in the grace. A timely voter may have reached no server before the closing time, so no server can tell the two apart.
