# K712: fifty sets opened at once, and the servers lost their quorum

**Fixed.** A model tester found it on real processes with links of 100 Mbit/s.

**How it showed.** 10,000 checked deposits became about 50 sets within 12 s of a resumption. The quorum was lost for 15 to 22 s, and memory rose from 90 to over 600 MB. No ballot was lost.

**Cause.** Nothing bounded the open sets. They made each other late, so every server took over every set, and each retry queued its 2 MB again before the ledger's messages.

**Fix.** Servers open a set only while fewer than `max(2, n / holders)` are open, so each server holds about one upload at a time. A server has one upload for each open set, so those are bounded too.
Trustees may refuse a set until it is abandoned. The limit therefore ignores sets from before a recovery, and never delays the last set.

**Not done.** The limit is no ledger rule, so a malicious server can still open every possible set. A retry still sends the whole evidence; a digest would need a new message.

**Test.** `test_backlog_opens_two_sets_at_a_time_and_is_counted` in `tests/simulation/test_open_set_limit.py`.

**Rerun.** With 7,000 deposits instead of 10,000, on starved cores, the quorum held, and memory rose from 90 to 298 MB. That size was not run on 0.6.0.

**Cost.** If trustees refuse two sets, later deposits wait for the last one.
