# K705: an older cast replaced a later, proven deposit

Three model testers found it on real processes. A member cast Yes on a device that then slept or had no network, cast No on another, and read "Your ballot is deposited, and you may leave". The first device returned, a peer cluster counted its Yes, and the ledger deleted the No.

**Cause.** Any cast of a voter with a pending fallback got a seat. Nothing ordered two casts.

**Fix.** A cast names the deposits that it has made or follows. A gateway seats no other, and a coordinator omits one whose deposit preceded the reservation. See [the decision](../decisions/order-of-casts.md).

**Tests.** `tests/simulation/test_order_of_casts.py` has an offline device, reloads, wrong clocks, a deal before the reservation, a reserved cast, and new votes through peers. `tests/protocol/test_depositor.py` and the shared vectors have the comparison of ages.

**Cost.** The device frames and the messages between servers have version 7. A second vote from another device takes one more connection.
