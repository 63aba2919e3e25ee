# K26: a leader's lists of live servers

- **Found by** a model review of 0.4.0. We reproduced both attacks in the simulator.
- **A voter's gateway.** A leader that knew each gateway of one voter, and omitted it, moved that voter about 50 times in 90 s without a receipt, with 5, 8 and 9 servers. In the one longer run, with 8, the voter was
  counted within 270 s.
- **The root.** With nine servers, the leader omits those that rank above an accomplice, which stays the root for three turns and drops every ticket.
- **Cause.** Every role follows the leader's list, and no server can check another's omission.
- **Tried and undone.** A server counts itself as live whenever it hears a leader with a quorum. The voter then stayed on one gateway, and had a receipt after 23 s.
  But a server with a slow disk then counts itself as live too, and two tests of `test_slow_disk.py` failed. We did not trade an ordinary fault for this attack.
- **Considered, not built.** An honest leader also omits servers, for a slow disk or a broken link, so deposing it for that would let one server depose every leader. A root that ignores the list
  stalls voting for a turn whenever it is down.
- **Open.** `test_lobby_that_drops_tickets_loses_the_root_after_its_turn` in `tests/simulation/test_open_attacks.py` is expected to fail.
