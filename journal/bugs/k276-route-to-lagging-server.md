# K276: no route around a broken link to a lagging server

- **Found by** a model tester on real processes, while testing [K252](k252-root-ignores-pings.md). Without that change, an fsync of 1 s and broken links between followers once lost 2 of 30 timely voters.
- **Reproduced** in the simulator: 5 servers with an fsync of 1 or 1.5 s, a grace of 45 s, and a link between a gateway and the last cluster's coordinator that breaks just after the roster. A member ended with `too_few_voters` in 6 of 6 settings, and none does with the fix.
- **Cause.** `RoutingRuntime._select_next_hop` took every lagging destination for overloaded, and sent into the broken link. Only the gateway's redirect after 10 s moved the members, too late for a last cluster.
- **Fix.** A lagging destination that has answered no ping for `MAX_LAG_S` (3 s) is reached through a random live follower, never through the leader. A server that merely answers late keeps its direct link.
- **Cost.** Such a link is bypassed about 2 s later than one to a server that does not lag. If a lagging server is silent for over 3 s and still listed as live, followers relay its messages. That was not measured under real overload.
- **Limit.** A lagging server that only the leader can reach still gets no route. That takes more than `f` broken links.
- **Tests.** `tests/simulation/test_lagging_routes.py`. Two fail without the fix. The third, for pongs that are 2.5 s late, fails without the wait of 3 s. The tester's `cut_link` case counted 42 of 42 in one run, but usually did so before the fix too.
- **Failed attempts.** With a grace of 100 s, the redirect saved every simulated voter on the old code, also in 64 random runs of the tester's scenario. So the tester's one loss was not reproduced exactly.
  If the link breaks before the roster and the devices can reach no other gateway, some have no result after 60 s, with or without the fix. It appears that the gateway redirects them before the route works; this was not traced.
