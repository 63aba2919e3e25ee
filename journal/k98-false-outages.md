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

**Open.** If a recovery leaves at most `f` current disks and also an older one, the outage starts where the older one ends. Believing the current ones would let a malicious server shorten a real outage.
If only one disk survives, it is believed; its server could drop the whole ledger anyway.

**Tests.** `tests/node/test_downtime.py`, with an expected failure for the open case.

**Cost.** Two messages for each peer after a restart.
