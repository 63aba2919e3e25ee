# L13: a gateway's restart lost the deposits that it held

It was a documented limit of release 0.6.0. A model's script showed it on real processes: five starved servers, members who leave after 5 to 8 s, and two servers killed for 5 s.
69 of 361 members who had sent a deposit stayed uncounted, and 74 of 353 with the kill in the grace. Without the kill, none of 323 did.

**Cause.** A deposit was only in its gateway's memory until the holders had attested it and the entry was committed. Under congestion that lasted until the closing time.

**Fix.** The backlog is the deposit's one owner, and keeps it on disk until the committed ledger makes it unnecessary. See [the decision](../decisions/held-deposits.md).

**Tests.** `tests/simulation/test_held_deposits.py`.

**Cost.** Up to ten more transactions a second on a gateway that receives deposits.

**What remains.** A member who leaves without a proof is still lost if the gateway fails within a tick and an fsync of the deposit's arrival, loses its disk, or stays down until the grace ends. The last has a strict expected failure.
