# K187: no cold start on very slow links (open)

We found it in the simulation. With 200 servers, a cold start took 13 s on uplinks of 100 Mbit/s, and had not finished after 40 s at 10 Mbit/s.

**Cause.** The first round holds every vote and every `rejoined` entry, and goes directly to each server, so its total size grows with the square of their number.
The leader steps down unless a quorum answers within 2.5 s. Relays cannot carry it, because a follower accepts a view only from its leader.

**Failed attempt.** With a timeout of 30 s, 40 servers started at 800 kbit/s, but still not at 400. A leader without a quorum would also keep its role for that long.

**Test.** `test_cold_start_finishes_on_links_that_carry_a_running_ledger` is expected to fail. Nothing is lost, and the outage pauses the grace.
