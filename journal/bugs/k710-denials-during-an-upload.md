# K710: trustees gave up on deposits that another trustee was supplying

A model tester found it on real processes. All servers had lost their data, and one trustee had every deposit. With 100 servers, 320 of 500 were deleted as unusable.

**Cause.** A server asked trustees for a deposit only after it had asked every server, at 60 attempts a second. The other trustees gave up after five minutes, whatever progress there was.

**Fix.** A server demands every deposit that [counts as lost](k708-unfound-shares-after-a-cold-start.md) at once, so the supply no longer depends on the number of servers.
A trustee restarts all counts of denials when it obtains and verifies a deposit that a quorum had denied. Each deposit does that once, so a stall still times out.
A search that has asked the holders moves behind the others. A few dozen lost deposits had taken every attempt.

**Tests.** `test_one_trustee_supplies_a_backlog_that_outlasts_the_denials` and `test_deposits_that_no_server_has_do_not_starve_the_search` in `tests/simulation/test_lost_deposits.py`.

**Cost.** A deposit that nobody has is deleted five minutes after the last arrival of another. Trustees may upload to a server with an empty disk what its peers would have sent.
