# K773: name look-ups that hang delayed requests to other servers

A model tester found it on 0.6.0's processes. With one region's DNS timing out, a trustee reached a restarted server only after 29 s, beyond that server's wait for mirrors, and `deployment check` called a healthy server unreachable.

aiohttp resolves names on the event loop's executor, whose few threads the hanging look-ups filled. Devices and servers already used `net/resolver.py`, which has a thread for each look-up. `client/http_resolver.py` gives it to the API client, the trustee and the deployment check.
The API client also lost its limit of 100 connections, which those look-ups would have filled next.

Test: `tests/client/test_slow_downloads.py::test_hanging_look_ups_delay_no_request_to_another_host`.
