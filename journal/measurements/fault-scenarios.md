# Fault scenarios on real processes

`python -m benchmarks.fault_scenarios` has 55 scenarios, most with 8 servers at 2,400 ballots a minute
(300 a minute in the 6-minute outages). All figures are single runs on a shared 32-core machine, at a
load average of 20 to 90. The model that wrote the checker did not write the servers or the client.

The promises allow "vote again" as an answer, so the checker alone passed runs in which honest voters
lost their vote. The scenarios therefore also require a receipt for every connected honest voter who
could get one, and at most 10 s without a receipt while a majority is up (30 s after a cold start).
Every product defect below came from these two checks or from CPU use. No run lost a receipt or
produced a wrong count.

## Defects

| Symptom | Cause | State |
| --- | --- | --- |
| With 1% malicious devices, 16 to 20 honest voters got "vote again". | Reported dealers accumulated in the last lobby, which dissolved after close. | Fixed in `242eb08`. |
| In a region partition, 8 voters waited 50 s and were refused as closed. | The roster reached only the 8 members on partitioned gateways, fewer than the dissolve quorum. | Fixed in `aeca9c5`. |
| A fault just before close refused voters who had already joined: 60 of 593 in a partition. | Their new gateway could not tell them from late voters. | Fixed in `ff0ceff`: 0 of 593. |
| In a 6-minute outage, waiting devices kept servers at 60% of a core, and the driver ran 89 s late. | Every retry is a new TLS connection. | Resumption fell from 13.4 s to 5.1 s by `381e489`. The further backoff in `ff0ceff` is not measured here. |
| 30 voters whose coordinator fails before the proposal all get receipts, but 9.5 to 35 s after the fault. | Since `5e1ecca` the lobby holds a remainder longer after a fault, and can run into the 20 s hold before close. It was 9.3 to 9.5 s. | Open at `d797d3b`: 4 of these 6 scenarios exceed 10 s. |

## Defects of the tests

- The breakpoint server first sent itself SIGSTOP 5 ms after announcing the step. Three pause scenarios
  never got that server back, most likely because the driver's SIGSTOP and SIGCONT came first. The
  server now blocks until the driver releases it. All three pass with unchanged limits and traces. No
  second model has checked this change.
- The fleet test hung once. It left server output in an unread pipe, which probably filled. Output now
  goes to files.

## Full run at `381e489`

51 of 55 passed. The other four were the three breakpoint races and the partition across close.

| Scenario | Longest time without a receipt (s) | Honest voters without a receipt |
| --- | --- | --- |
| Leader killed, paused or partitioned | 1.3 to 1.5 | 0 |
| Region killed or partitioned | 2.4 to 2.8 | 0 |
| Majority paused for 12 s | 1.4 after its return | 0 |
| Every server killed; also with 3 of 8 disks lost or old | 2.6; 2.8 after the restart | 0 |
| 3 of 8 wiped; rolled back | 1.4; 1.7 | 0 |
| No majority for 6 minutes, by kill; by partition | 5.1; 5.0 after its return | 458; 455, each answered within 300 s |
| Coordinator killed or paused at 9 steps, under load | 1.6 to 2.8 | 0 |
| The same with 30 voters in all, before; from the proposal on | 9.3 to 9.5; at most 3.4 | 0 |
| 10% dropouts, 1% malicious, one voter on 300 devices | | 0 |
| Burst of 1,008 | | 0 |
| Nine voters | | 9, each answered within 300 s |

At `d797d3b`, a killed leader, a partitioned region or a wiped minority across close cost no receipt.
Killing every server from 1 s before close to 4 s after it left 100 of 592 voters without one, all of
whom cast in the last 7 s.

## Full run at `0bd3b16`

A model that wrote none of the product ran this once, with `--jobs 9` on 20 cores. The
[independent check](../reviews/independent-check.md) shared those cores for the first 6 minutes, at a load average
of up to 74. **51 of 55 passed.** No run broke a promise. Limits and traces are unchanged.

| Failed scenario | Result | Judgement |
| --- | --- | --- |
| `no-majority-6-minutes`; `-partition` | 6; 2 voters got "vote again" 31 to 44 s after the majority returned. The limit is 30 s. | A regression since `381e489`; open. The outage backoff of `ff0ceff` reaches 20 to 40 s, which alone exceeds the limit. Of 1,114 voters who cast later in the outage, 132; 121 also waited over 30 s after it, and the last 47 s. |
| `thirty-kill-roster-sealed`; `thirty-pause-roster-sealed` | All 30 got receipts, 10.3; 11.8 s after the fault. The limit is 10 s. | The open lobby hold above: 7 s plus failure detection leaves no margin. The other four cases before the proposal took 9.4 to 9.8 s. |

The causes come from the code and the histories, not from a run with either delay removed.

| Passed scenario | Longest time without a receipt (s) | Honest voters without a receipt |
| --- | --- | --- |
| Leader killed, paused or partitioned | 1.5 to 1.6 | 0 |
| Region killed or partitioned | 3.3 to 3.6 | 0 |
| Majority paused; every server killed | 1.8; 4.4 to 4.6 | 0 |
| 3 of 8 wiped or rolled back | 1.7 | 0 |
| Coordinator killed or paused at 9 steps, under load | 1.2 to 3.1 | 0 |
| Minority faults across close | 1.7 to 3.9 | 0 |
| Every server killed across close | 5.2 | 99 of 592, all cast in the last 3 s |

## Candidate fixes, not merged

At `fcf931c` all four failures were open. The lobby hold was fixed later; see [the drain](../decisions/drain.md).

- **Outage backoff.** In a copy, `Backoff` doubled a retry-after at most 6 times, with one count for each
  retry-after value. That caps the outage delay at 12.8 s and keeps the overload cap. Both 6-minute
  scenarios passed, in one run each, and resumed after 8.6 s (kill) and 5.1 s (partition). But it fails
  `test_many_waiting_devices_reconnect_slowly_during_an_outage` (915 connections, limit 800), so it was
  rejected. A cap near 20 s may satisfy both. The independent check of that copy kept every safety
  promise, and showed a third refusal at close: one voter in `slow-with-bad-shares`.
- **Lobby hold.** The two `roster-sealed` failures are intermittent: with unchanged lobby logic, a repeat
  passed in 9.5 s (kill) and 9.4 s (pause). Its trace shows that a device that fails over counts as a new
  arrival and restarts the 5 s `ARRIVAL_IDLE_S`. A late one would outlast the 7 s fault hold. That is the
  suspected cause; no failing run was traced.

## Full run at `ed4228e`

A model that wrote none of the product ran this once, with `--jobs 9` on 26 cores, apart from the
independent check. **54 of 55 passed.** No run lost a receipt or had a wrong count. Limits and traces are
unchanged. The run precedes the arrival tokens of `e8cc3c6`.

`majority-pause` failed: 7 voters who cast during the pause got `closed`, 18 to 20 s after it ended. The
delay matches the reset backoff of `93613c5`, which adds up over a device's hedged connections. These
histories hold no connection times. The [independent check](../reviews/independent-check.md) (finding 9) recorded
the resets under the same fault, and refused nobody with the earlier client.

| Passed scenario | Longest time without a receipt (s) | Honest voters without a receipt | Close to result (s) |
| --- | --- | --- | --- |
| Leader killed, paused or partitioned | 1.2 to 1.5 | 0 | 7.2 |
| Region killed or partitioned | 2.2 to 3.7 | 0 | 7.0 |
| Every server killed | 3.4 to 3.5 | 0 | 7.0 to 7.2 |
| No majority for 6 minutes, by kill; by partition | 10.6; 9.1 after its return | 450; 448 | 10.1; 9.9 |
| Coordinator killed or paused at 9 steps, under load | 1.2 to 2.8 | 0 | 7.0 to 14.2 |
| The same with 30 voters in all, before; from the proposal on | 7.4 to 8.1; at most 2.3 | 0 | 6.4 to 13.8 |
| Minority faults across close | 1.6 to 3.7 | 0 | 13.0 to 17.7 |
| Every server killed across close | 5.4 | 57 | 20.0 |
| 10% dropouts, 1% malicious | | 0 | 13.9 |

## Full run at `0c59ef2`

Another model that wrote none of the product ran this once, with `--jobs 9` on 26 cores, after the
independent check. **All 55 passed**, with unchanged limits and traces. `majority-pause` now refuses
nobody, and its receipts resume after 2.1 s.

Honest voters lacked a receipt only where the scenario permits it: 444 in each run without a majority for
6 minutes, 56 with every server killed across close, and the 9 of `nine-voters`. Results came 6.4 to
20.0 s after close.

## Full run at `efdd9f9`

Another model that wrote none of the product ran this once, with `--jobs 9` on 26 cores, starting in the
last minute of the independent check. **All 55 passed**, with unchanged limits and traces.

Honest voters lacked a receipt only where the scenario permits it: 444 and 442 without a majority for
6 minutes, 56 with every server killed across close, and the 9 of `nine-voters`. Results came 6.3 to
24.3 s after close.
