# K219: a handover made a replayed ticket pass as its gateway's

- **Found by** a model, in attack seed 1100542. The last roster of ten held one voter's earlier join, and dissolved too late for another.
- **Cause.** A malicious server sent that old ticket to the lobby on the voter's gateway, which handed it to the root. The root saw the gateway as the sender, replaced the real ticket, and ignored its refreshes as older.
- **Fix.** A ticket in a handover has no source, whoever sends it. The gateway's next refresh therefore wins.
- **Cost.** After a handover, a replay can displace a ticket until that refresh, for up to 3 s, as it already could for other gateways' tickets.
- **Test.** `test_replay_through_the_gateways_own_lobby_does_not_replace_its_ticket` in `tests/simulation/test_replayed_joins.py`.
