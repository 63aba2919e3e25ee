# K252: a root that ignores pings collects the waiting voters

- **Found by** a model, in attack seed 5000027 at e7a1833, which lost 31 voters.
- **Cause.** A gateway that gets no pong from the root sends each device that has waited 10 s to the root's server. A malicious root thus becomes the gateway of all of them, and can withhold their tickets after its turn.
- **Tried and undone** (d92106c). The gateway redirected only if over `f` servers were unreachable, and otherwise relied on the route through the leader. The test below then passed.
  But no message was then routed to a server that lags. A model tester showed on real processes that an fsync of 1 s and one broken link then lost 4 to 6 of 30 voters, whom the redirect saves.
  We did not trade these ordinary faults for the attack.
- **Open.** [K276](k276-route-to-lagging-server.md) has since removed that cause, but the change was not tried again with it. Redirecting only to a lagging root would not help, since a malicious one can lag at will.
- **Test.** `test_root_that_ignores_pings_does_not_get_the_voters_of_other_gateways` in `tests/simulation/test_omission_watch.py` is expected to fail, and passes if the root answers pings.
