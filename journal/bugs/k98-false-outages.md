# K98: the certificate listed outages that did not happen

A model tester stopped one of five servers for 40 s, and later wiped two others. The certificate listed those 40 s, which had 200 receipts.

**Cause.** A server with an empty or old disk reported all the time since the opening or its backup, which added up with any real downtime.

**Fix.** A restarted server asks the live servers for their downtimes. It omits the time in which `f + 1` of those with a record saw a live ledger, or all of them if there are fewer.
It keeps an earlier outage that is not yet recorded. Stored reports and their verdicts are unchanged, so an outage that 0.4.0 recorded stays.

| Option | Verdict |
| --- | --- |
| Subtotals' times as evidence | No signature covers them, and an idle period has none |
| A new entry for assumed downtime, which pauses but is not certified | A new format, and the false pause would still admit late ballots |
| Ask the peers | Chosen |

My first version counted the wait for the replies as downtime, so lost replies made an outage. An existing test caught that.

**After a recovery.** With at most `f` current disks and an older one, the outage still started where the older one ended. The key directory now keeps the server's last live time too, so a server with a lost disk is a witness.
It also keeps the last four reports, and repeats those that a recovery dropped; otherwise the later time would hide a real outage.
Restored keys could then have outvoted the only current disk, so servers without data can only shorten a downtime.

**No fix is possible** if all but `f` servers have neither a current data directory nor a current key directory. A malicious server that denies a real outage says the same as the one honest witness.
If only one disk survives, it is believed; its server could drop the whole ledger anyway.

**Tests.** `test_outage_starts_at_the_failure_with_one_current_disk`, whose last case is the expected failure, and the others in `tests/node/test_downtime.py`.

**Cost.** Two messages for each peer after a restart, and a background write to the key directory every 2 s of voting.
A recovery from backups no longer returns the grace that passed after them, so members with dropped ballots may need an extension.
