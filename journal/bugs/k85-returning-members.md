# K85: members who return never get the roster

Two model testers found it on real processes. After 12.5 s without a network, all 25 members of the last roster were exposed and
lost, although nobody had dealt. A [lost region](k5-region-loss-stalls-roster.md) did the same.

**Cause.** Only a member with the roster can sign `Dissolve`, and the `Dissolving` stage did not offer it.

**Fix.** That stage sends the roster to a member who attaches without it, and repeats its request after the deal.

That alone would have moved the limit from 10 s to 30 s in the grace, or 60 s before it, when the cluster was aborted without a proof.
Such an abort helps only if companions wait. The root now announces them, and without any the cluster has the existing maximum of
150 s. In the grace, its coordinator is replaced every 30 s meanwhile. We rejected 150 s for all clusters, since an invented one could then
hold the reserve for half of the grace. The rules of dissolving and exposure are unchanged.

**A related split.** The same report suspected that an outage of about 120 s could end when half of the members had given their gateways a
`Dissolve`. The coordinator then sent the others its certificate. We reproduced that in simulation. After 110 s of outage, it now polls first.

**Tests.** `tests/simulation/test_returning_members.py`. We also ran 300 simulated elections of 10 to 40 voters, with one or two ordinary
faults at random steps across the close. At 2123dab, 41 of them lost 444 voters. With this fix and those of K87, K3 and K4, none lost any.

**Cost.** Without companions, the abort comes after 150 to 170 s, and the stall can depose an honest leader. The remainder is [K1](k1-exposed-voters.md).
