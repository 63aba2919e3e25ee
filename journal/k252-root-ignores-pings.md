# K252: a root that ignored pings collected the waiting voters

- **Found by** a model, in attack seed 5000027 at e7a1833, which lost 31 voters.
- **Cause.** A gateway that got no pong from the root sent each device that had waited 10 s to the root's server. A malicious root thus became the gateway of all of them, and withheld their tickets after its turn.
- **Fix.** The gateway probes all live servers, and redirects only if over `f` are unreachable. One of them is then honest. Across fewer broken links, its tickets go through the leader as before.
- **Test.** `test_root_that_ignores_pings_does_not_get_the_voters_of_other_gateways` in `tests/simulation/test_omission_watch.py`. With a grace of 30 s, it lost 15 of 15 voters before.
- **Cost.** One ping a second to each server while the root is unreachable and a device has waited 10 s. A justified redirect comes up to 3 s later.
  If the leader also drops routed messages, the voters behind one broken link wait for the next root.
- **Limit.** `f` silent servers and one further broken link still cause the redirect. The same check for a coordinator names no server, so it favours none.
