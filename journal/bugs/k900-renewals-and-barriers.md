# K900: one late witness started a read barrier on every server

A model found it by reading K610's fix, after a profile of 200 processes showed 10.7 barrier requests a second on each follower. It was never released.

**Cause.** All servers renew their confirmation of the commits at the same time, and ask the same witnesses. If one report took over 0.6 s, each server ran its own barrier: 80,000 messages on 200 servers.
An honest witness could be that late after it had run a barrier for another purpose, since the next one starts a second later.

**Fix.** A renewal runs no barrier of its own. It accepts late reports, and asks `f` further witnesses after 0.6 s. A witness reports any barrier that has passed.
A signer whose confirmation has expired still runs its own barrier, as before. Below 25 servers nothing changes.

**Tests.** The last three of `tests/consensus/test_recent_commits.py`.

**Cost.** Up to `f` further barriers for a late renewal.

**Gain.** None was shown on real processes. [The regression that led here](../measurements/one-machine-0.7.md#a-regression-between-the-releases) had another cause, and remained with this fix alone.
