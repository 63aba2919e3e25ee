# K280: a relay that is cut off from a lagging destination loses messages

- **Found by** a model tester. Nine servers, fsync of 1 s on all, a grace of 45 s, 30 voters at the close, and two broken links per follower. In 3 of 8 runs, 1 or 2 timely voters
  ended with `too_few_voters`. Before [K276](k276-route-to-lagging-server.md)'s fix, 2 of 3 runs lost 6 and 10 voters. One run with fast disks lost none.
- **Cause.** For a lagging destination, `RoutingRuntime._select_next_hop` picks a random follower, whose own link to the destination may be broken too. That this caused the
  tester's loss is inferred from the code, and was not traced.
- **Open.** No fix was attempted, for lack of time.
- **Test.** `test_messages_to_a_lagging_server_avoid_a_relay_with_a_broken_link` in `tests/simulation/test_lagging_routes.py` is a strict expected failure. It shows lost
  messages, not lost voters.
