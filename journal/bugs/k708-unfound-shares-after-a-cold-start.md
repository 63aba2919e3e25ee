# K708, L4: servers relied on deposits whose shares no disk had

A model tester found K708 on real processes. Servers returned from snapshots, and a mirror restored the entries of twelve deposits without their shares. Fifteen later members got proofs of fallbacks, and none was counted.

**Cause.** The fix of [K534](k534-entries-without-shares.md) distrusted unfound deposits only after a `recovered` entry, and a mirror's repair is a cold start. It also updated the reserve only at the first scan, up to 0.5 s after a server was ready.

**Fix.** A server relies on a deposit's holders only if it was ready when it applied the entry, the entry is of the current term, and no recovery has followed. Any other deposit counts as lost from the moment that it is applied until this server has its shares.
`/v1/voted` uses the same test, with the new flag 4. The helpdesk and `ruvera receipt` then advise voting again, and the member gets reminders (L4).

Requiring a local copy of every deposit was rejected by reading the code. Sets leave the newest deposits as the reserve, so in heavy traffic no server would have them in time.

**Tests.** `test_servers_rely_on_no_deposit_of_a_cold_start_before_they_have_found_it`, the two after it, and the helpdesk's test in `tests/simulation/test_lost_deposits.py`.

**Cost.** After an ordinary restart, a server proves no deposit that it lacks until its copy arrives, and may ask a connected device for it. After a change of leader, every server copies the deposits that were in flight.

**What remains.** A deposit is still lost with all of its copies. A server that keeps running while they are destroyed notices within about a minute.

## A fault of this fix

The full suite showed that a restarted server distrusted even the reserve on its own disk, until its first scan. Members who cast in that half second deposited exclusively instead of forming a cluster, in three of four seeds.
A server now looks each exclusive deposit up as it replays the entry, at one read for each. `tests/simulation/test_snapshots.py` failed without that.
