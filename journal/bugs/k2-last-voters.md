# K2: the last one to nine voters stay uncounted

It was in our records. A model tester showed it with 45 casts 100 s before the close, and five more 30 s later.

**Avoidable, and fixed.** Voters whom the last roster omitted although they were known: [K3](k3-slow-device.md), [K87](k87-lapsed-tickets.md),
[K88](k88-expiring-casts.md), [K93](k93-lobby-holds.md), [K95](k95-barred-coordinator.md), [K110](k110-earlier-absences.md) and [K111](k111-gateway-change.md).

**The reason.** A device that changed its gateway at 270 s ended with `no_receipt`. It now gets `too_few_voters`:
`test_voter_who_changes_its_gateway_at_the_lobby_timeout_is_told_the_reason`.

**No fix.** Twelve voters cast, and five more 300 s later. The twelve need an answer within five minutes, and a counted ballot cannot enter a second sum.
So the five have no sum of ten, unless every group is refused and told to return at the close.

**Open.** If the earlier casts are within 240 s of the close, the reserve could wait for it, as it does in the last minute. We built that as one more
condition in `SeatingRule.record_ticket`, and the tester's script counted 50 of 50. We did not keep it: 10 to 31 voters would wait up to 260 s
instead of 5 s, in any election of a few minutes, and the same loss occurs with a burst that is a little earlier.

**The second attempt (K190).** We landed that hold in 4755f3f. Of 24 simulated bursts with up to nine later voters, 18 had stranded 85 voters, and then none did.
A model that checks changed tests showed its price: 30 voters cast 235 s before the close, an outage of 15 s followed in the grace, and all 30 casts expired. Without the hold
they had receipts in 7 s. They were counted only if they voted again. We had also moved the closing times of four tests, and four reproductions no longer reached their faults.
We undid it in 0542c7f. `test_outage_in_the_grace_costs_no_cast_of_the_minutes_before_the_close` keeps that case.

Both are expected failures of `test_five_voters_after_a_pause_in_the_traffic_are_counted`.

## The sweeps

We ran all 15 patterns of `benchmarks/lobby_sweep.py`, with 121 seeds each, at 2123dab and at af386cc. Both stranded the same numbers in the same seeds:
36 voters in 7 runs at 6 casts a minute, and 2 in one run of bursts at 20. The manual's earlier "0 of 121" at 6 a minute described reverted code.
