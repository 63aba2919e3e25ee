# K192: short outages evicted a long one

A model tester found it, in the fix for [K149](k149-withheld-reports.md). Five short outages followed while a region withheld its reports of a long one, and up to 25 of 25 timely voters stayed uncounted.

**Cause.** The ledger keeps each server's last four reports, and a server told its peers only its last five downtimes.

**Fix.** A server reports at once the part that has certainly passed. That did not suffice if at most `f` servers kept running and some clocks were slow.
A server now also queues later reports, for up to 140 s, while they would evict a shared downtime that the ledger has not recorded. It tells its peers up to 64 downtimes. The ledger's rule is unchanged.

**Tests.** `test_outage_is_recorded_before_the_clocks_agree`, `test_short_outages_before_the_clocks_agree_do_not_evict_the_long_one`. The script counts 25 of 25.

**Cost.** Those later outages are recorded up to 140 s late.

**No fix possible.** If all servers restart and half of the running clocks are slow, the outage is recorded in full only once they are corrected. The same readings arise if the other half is fast,
and the record would then lie in the future. That case of the first test is an expected failure. A server whose time is before the opening also notices no short outage.
