# K114: empty servers on a slow link thrashed

A model tester started four of nine servers empty, behind 350 kbit/s. The start took 277 s and 12 elections, and status pointed to `ruvera recover`.

The cause and the fix are those of [K52](k52-slow-cold-start.md). The same script now takes 96 s and one election (one run), and status says `fetching the ledger`.

**Test.** `test_empty_servers_on_slow_links_report_their_transfer_before_any_election`.

**Still open.** A leader whose uplink cannot even carry its heartbeats, 40 kbit/s with eight servers, stays leader while no server is live. We saw that only in the simulation, also before these fixes,
and attempted no fix. `test_leader_whose_link_cannot_carry_its_heartbeats_is_replaced` is expected to fail.
