# K29: malicious servers pause the grace

Found by a model's [review](../reviews/reviews-0.4.md).

**Fixed: small pauses lengthened the grace by half.** Servers counted only pauses of 5 s within one interval. They now add up all pauses after a leader's first, and depose it at 5 s.
Test: `test_leader_that_pauses_the_grace_in_small_steps_is_deposed`. It costs an honest leader its role after two or three further short outages in the grace.

**Fixed: `f` servers of a bare quorum cancelled a pause.** Their `Q - f` honest peers are no majority, so no outage was recorded, and the grace had 0 s left instead of 90.
A server whose downtime stays unrecorded now [asks its peers](k149-withheld-reports.md). If at least `Q - f` shared it and at most `f` deny it, it pauses its own grace, and states the end that much later.
Test: `test_servers_of_a_bare_quorum_that_deny_an_outage_do_not_cancel_its_pause`. Our first version did not count the denials, so four omitted servers of eight paused; an existing test caught that.
The ledger's verdicts are unchanged, so the certificate omits such an outage, and names the unpaused end.

**Open, without a possible fix.**

- Each malicious leader still gets its first pause, and the one for which it is deposed. Rejecting pauses in which some servers were live gains nothing: the leader can list nobody as live, and that outage is real.
  It must pause the grace, or timely voters are lost. `test_leader_cannot_pause_the_grace_while_servers_admit_voters` is the expected failure.
- A malicious leader of a bare quorum can keep one honest server live, and so prevent a pause until it is deposed. The same reports arise when a minority was cut off and the other live servers have since failed.
  `test_outage_under_the_leader_of_a_bare_quorum_pauses_the_grace` is the expected failure.
- A modified client can begin in the grace. A timely voter may have reached no server before the closing time, so no server can tell the two apart.
  `test_voters_who_begin_after_the_closing_time_are_not_counted` is the expected failure.

**Later,** with [both bounds of the time](../decisions/time-bounds.md): a leader can still lengthen the grace, but the certificate's latest end covers it.
