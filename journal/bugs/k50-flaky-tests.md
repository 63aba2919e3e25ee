# K50: failures that nobody had diagnosed

They were in [our records](flaky-tests.md).

| Failure | State |
| --- | --- |
| The first phase of `benchmarks/api_readers.py` hangs | Fixed. Each process cancelled its last 50 voters, which stalled the clusters that they shared with another process's voters. A copy of that phase with 300 ballots hung in 1 of 15 runs, with two clusters open. Waiting for all voters, as the benchmark now does, none of 15 hung. `test_readers_benchmark_finishes_the_voters_whom_it_does_not_measure` fails without the fix. |
| Firefox failed in 1 of 4 runs, WebKitGTK once | Not reproduced in 11 runs of each, on four cores that also ran that benchmark. Firefox's stranded Python device fits [K3](k3-slow-device.md), but we have no proof. |
| The test of a malicious replica got a longer grace | Open, as [K23](k22-attacked-voters.md). `test_last_voters_are_counted_although_one_root_forms_no_roster` is expected to fail with a short grace. |

**Cost.** None for the product: this concerns only its tests.
