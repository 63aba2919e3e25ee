# K26: a leader's lists of live servers

- **Found by** a model review of 0.4.0. We reproduced both attacks in the simulator.
- **A voter's gateway.** A leader that knew each gateway of one voter, and omitted it, moved that voter about 50 times in 90 s without a receipt, with 5, 8 and 9 servers. In the one longer run, with 8, the voter was
  counted within 270 s.
- **The root.** With nine servers, the leader omits those that rank above an accomplice, which stays the root for three turns and drops every ticket.
- **Cause.** Every role follows the leader's list, and no server can check another's omission.
- **Tried and undone.** A server counts itself as live whenever it hears a leader with a quorum. The voter then stayed on one gateway, and had a receipt after 23 s.
  But a server with a slow disk then counts itself as live too, and two tests of `test_slow_disk.py` failed. We did not trade an ordinary fault for this attack.
- **Fix.** `node/lobby/omission_watch.py` judges patterns instead of single omissions. It deposes a leader whose omissions of different servers make one server the root twice in `f + 1` turns,
  or under which omitted servers return 12 times in a minute, without the `f` most frequent. Servers that return together count once.
- **Second fix.** An omitted gateway continues its voters' rounds for 1.5 s, as it would if that list had been lost. With five servers, the voter's receipt took 19 s instead of 50 s, and 12 s with eight and nine.
  Counting every server without a slow disk as live gave 12 s with five, but would also keep voters on a server that cannot reach the leader.
- **Cost.** An omitted gateway acts on its ledger for 1.5 s longer. Two faults in consecutive turns, or more than `f` servers that keep leaving, can cost an honest leader its term. Heavy traffic disables both rules, so that an overload causes no election.
- **Tests.** `tests/simulation/test_omission_watch.py` has both attacks, which failed before, and honest servers that pause in turn.
- **Open.** A leader keeps out a voter who reaches only the servers that it omits, which is an expected failure there. By reading, it can also stay below the limits.
- **Different lists.** A leader that omits the root for only half of the followers creates two roots. They held 7 and 5 of 12 voters, who had no receipt after 20 s, and all had one after 40 s.
  The leader was deposed after about 3 minutes. `test_voters_are_counted_although_the_leader_omits_the_root` passes with equal lists, and is expected to fail with these.
  A leader that omitted each receiver from its own list was deposed, and its voters were counted within 60 s.
