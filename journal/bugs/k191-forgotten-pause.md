# K191: a restart forgot the paused grace

- **Found by** a model tester, in the fix for [K149](k149-withheld-reports.md). A restart while an outage still lacked reports cancelled its pause.
- **Cause.** The shared downtime was only in memory.
- **Fix.** A new process asks its peers about its earlier reports too.
- **Test.** `test_restart_keeps_the_pause_of_an_outage_that_lacks_reports`. The script counted 25 of 25 in one run.
- **Cost.** None: the same query dates the server's own absence.
