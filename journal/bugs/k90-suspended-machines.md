# K90: suspended machines did not pause the grace

A model tester emulated a suspension of three of five servers across the close. Twelve timely voters got `closed`.

**Cause.** Downtime was measured with `CLOCK_MONOTONIC`, which stops in a suspension.

**Fix.** Servers use `CLOCK_BOOTTIME`. A paused virtual machine may stop that too, and then only sees the majority's time jump forward.
It reports the skipped period if `f + 1` servers have reported downtime in it. No real machine was suspended in any test.

**Open.** If at most `f` servers keep running while the others' boot clocks stop, every honest server may see exactly what it sees when all wall clocks are corrected forward.
We tried reporting every such jump. In the simulation, a pause of all five machines for 150 s then gave the right outage. So did a correction of all clocks by 150 s, during which the ledger never stopped.
The servers read the same clocks and messages in both runs, so no rule is right in both.

**Tests.** `test_monotonic_time_includes_a_suspension`, and `test_outage_of_machines_whose_clocks_stop_pauses_the_grace`, whose last case is the expected failure. **Cost.** None.
