# K762: an honest leader never served a device that reached no other server

- **Found by** a model tester on 0.6.0's processes, with seven servers in one region and a firewall that left one member only the leader. The command stayed at "connecting" for the 90 s observed.
- **Cause.** While any server reported load, a leader or an endorser referred every Open elsewhere before its Welcome. Without a Welcome a device has no election key, and sends no Hello.
- **Fix.** The Welcome precedes every referral. The leader admits a Hello within its concurrency limit, as before.
- **Test.** `tests/simulation/test_leader_load.py::test_device_that_reaches_only_one_server_gets_a_proof`. The firewall was not repeated on real processes.
- **Cost.** One Welcome for each referred page. All [overload runs](../decisions/overload-admission.md) with the new listener include it.
- **Limit.** A leader that is at its concurrency limit still redirects the Hello, so such a member waits until it has room.
