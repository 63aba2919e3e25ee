# Leads on the lobby

Model testers listed these. We tried them in simulation.

| Lead | Verdict |
| --- | --- |
| An invalid ticket drops a handover; a handover exceeds the peer frame | [K180](../bugs/k180-lost-handovers.md) |
| `reported_abort_count` survives an extension | [K179](../bugs/k179-reported-aborts.md) |
| A partial network loss suspends honest servers | It does, as documented, but costs no vote. With a further server of five down, 45 later voters had receipts within 40 s: `test_suspensions_after_a_stalled_cluster_stop_no_later_voter`. |
| `_serve_queued_cast` does not authenticate the `Hello` again | Not reproduced. Each amendment ends its voter's queued casts when it is applied, which precedes the new code's subtotal: `test_queued_cast_ends_when_its_code_is_reissued`. By reading, a snapshot replays amendments too. |
| A division by zero in the placement | Fixed in 0c53e21: `test_gateway_selects_a_lobby_after_a_pause_has_emptied_its_rate_meters` |
| A change of gateway outlasts the ticket | [K111](../bugs/k111-gateway-change.md) |
| An outage of 120 s splits a cluster; some devices lose their network in mid-election | [K85](../bugs/k85-returning-members.md) |
| A dead device's ticket outranks the second device | [K95](../bugs/k95-barred-coordinator.md) |
| Attack seeds 800274 and 800357 pass over timely voters | Reports kept them out of the last roster, which is [K30](../bugs/k30-overstated-wait.md)'s open part. In the first seed, a malicious coordinator had invented them. |
| Two absences keep a voter out of the only roster, with over an hour and 500 members left | Reproduced, and fixed as a part of [K110](../bugs/k110-earlier-absences.md). |
| After mass dropouts, exposed voters are refused although rosters of unexposed ones formed | No new bug. We simulated 12 elections of 450 voters, in which a quarter of the clusters lost 70% of their members, and six had an outage. No roster of only unexposed voters that we logged formed while its lobby had an exposed ticket. The 472 lost voters were all exposed: a roster's companions were used before they returned, or were too few, as in [K1](../bugs/k1-exposed-voters.md). Five of the six histories in the tester's logs also show dropouts into the grace. |
| `Certifying` cannot dissolve, so members who leave during a wait for permits cause an exposing abort | No new bug, and no change. With a live ledger the wait is short: at most 1 s in 80 honest seeds, and 4.8 s in 30 runs with crashed, paused, stalled or cut-off holders, 20% message loss or an fsync of 2.5 s. A timeout could thus only dissolve the clusters of slow disks. In an outage of 60 s, the wait lasted as long. If 8 of 20 left in it, the other 12 got receipts. If 9 left, the cluster was aborted with exposure, but a dissolve needs 12 too. An outage during the deals gave the same two results, so this is [K1](../bugs/k1-exposed-voters.md). |
