# Peer look-ups, leaks and monitoring

## DNS

libuv runs two look-ups at once, so four peers' names that timed out starved all others. A timeout
around the call does not free libuv's thread. An executor with a thread for each peer would, but
Python joins its threads at exit, so SIGTERM would wait for the resolver. Each look-up now has a
daemon thread, at most one for each peer. The test hangs 100 look-ups in a mock resolver.

## What a peer can make a server hold

The sender's index comes from an exact match of its certificate, which was sound. But a peer was
identified only after its hello, so it could open any number of connections and leave 8 MiB in each.
It is now identified after TLS, with at most four connections of 256 bytes before the hello. After
it, the bound is two connections with one frame each, and 16 MiB unsent: 32 MiB for each peer.

## Leaks

`Expect: \xff` made aiohttp raise inside its own handler and log the client's address. The old
filter dropped one exception class, and any list of classes would miss the next. Libraries' records
now lose their arguments and exception text, and keep the format string, type and stack. The cost
is a less detailed log of a bug in an HTTP handler.

Linux ignores a zero `RLIMIT_CORE` for piped dumps, so the server clears `PR_SET_DUMPABLE` itself,
with or without systemd. Attaching a profiler now needs root.

## Certificates and alerts

Only a server knows that its browser certificate has expired, and that is the server which a browser
cannot ask. Each server therefore sends its expiry and release on every new peer connection. A
periodic broadcast would cost 40,000 messages an interval at 200 servers, for values that rarely
change. A liar can only raise a warning about itself, and make `ruvera status` exit with 3.

With 8 servers, closing needs 6, so 5 of 8 can vote but not close. `no_margin` covers both quorums.
The alert test feeds promtool the metrics of eight running servers, so a renamed metric fails it.

## Python 3.14

coincurve 21.0.0, the latest release, has no wheel for 3.14, and its source build fails with
"Expected exactly one LICENSE file in cffi distribution". `make` now selects an installed 3.11 to
3.13 or stops with those versions, and `requires-python` does the same for pip.
