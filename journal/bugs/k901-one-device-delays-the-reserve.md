# K901: one silent device delayed the reserve, and with it every cluster

A model found it in a comparison of 200 processes at 20,000 casts a minute. One of three runs collapsed from its first second: p50 13.6 s and p99 40.6 s, with an exact count. It was never released.

**Cause.** The root lobby requested exactly twelve exclusive deposits, and rosters now wait for all twelve; 0.6.0 needed ten. If one of those devices vanished, no cluster opened until its request timed out.
By then about 700 casts had reached their timer, and deposited exclusively.

**Fix.** While 24 or more tickets wait for the reserve, the root requests two more. In virtual time, the first cluster then opens after 1 s instead of 2.5, and 13 members deposit instead of 268. On 200 processes, three alternating runs had a p50 of 1.1 to 1.2 s instead of 5.0 to 6.2.

**Test.** `tests/simulation/test_opening_rush.py`.

**Cost.** Up to two more members of a rush wait for a set. Three silent devices among the first fourteen still cause the delay.
`test_gateway_admits_few_casts_until_the_reserve_exists` therefore expects 14 deposits and 98 receipts instead of 12 and 100.
