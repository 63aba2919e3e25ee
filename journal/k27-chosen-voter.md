# K27: a server delays a chosen voter

- **Found by** the simulator. We reproduced it: after one invented cluster, a voter has no receipt within a minute of steady traffic.
- **Cause.** A reservation needs no join, and the ledger cannot tell an invented cluster from one whose sum was released.
- **Tried and undone.** A device leaves a gateway that claims a queue after 45 s instead of 200 s. At five times capacity, 400 devices then opened 982 connections,
  and both cases of the overload scenario failed.
- **Considered, not built.** Joins in each opening need a new entry version, and an old join would still pass; see [replayed-joins.md](replayed-joins.md). An earlier abort would expose the members of
  slow, honest clusters. [last-voters.md](last-voters.md) has the root that holds the last voters.
- **Open.** `test_chosen_voter_is_counted_within_a_minute_in_steady_traffic` in `tests/simulation/test_open_attacks.py` is expected to fail.
