# K187: no cold start on very slow links

We found it in the simulation. With 200 servers, a cold start took 13 s on uplinks of 100 Mbit/s, and had not finished after 40 s at 10 Mbit/s.

**Cause.** The first round holds every vote and every `rejoined` entry, and goes directly to each server, so its total size grows with the square of their number.
The leader steps down unless a quorum answers within 2.5 s. Relays could not carry it, because a follower accepted a view only from its leader.

**Partial fix.** After one failed term, the first round goes through relays. A follower accepts a relayed view that holds its own process's vote, which no replay to a restarted server can.
Now 100 servers start at 2.5 Mbit/s in 33 s, and 64 at 1.6 Mbit/s in 14 s. Neither did within 40 s before (one seed each).

**Open.** On still slower links the following rounds and their probes saturate the uplink. 200 servers at 10 Mbit/s still had not started after 40 s, and 24 servers at 240 kbit/s started within 60 s in one seed of five. Delaying the probes by 1.5 or 5 s did not change that case.

**Cost.** A failed or malicious relay can delay such a second attempt.

**Failed attempt.** With a timeout of 30 s, 40 servers started at 800 kbit/s, but still not at 400. A leader without a quorum would also keep its role for that long.

**Tests.** `test_cold_start_uses_relays_after_a_first_round_that_saturated_the_uplink`. The one before it is expected to fail. Nothing is lost, and the outage pauses the grace.
