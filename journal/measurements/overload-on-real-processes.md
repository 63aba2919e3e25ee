# Overload on real processes

**The question.** Do the [retry budget](../decisions/retry-budget.md), [gateways that keep their devices](../decisions/overload-admission.md), the [device's timer](../decisions/device-timer.md) and
[held deposits on disk](../decisions/held-deposits.md) keep the goodput beyond the capacity, and count the members who leave?

## Method

`python -m benchmarks.overload CASE --capacity 38`: five servers and five busy loops share one core of a 32-core virtual machine, which other tests used too. Up to four elections shared four further cores for their devices and trustees.
Pages are open while members read, and the grace is the default. Goodput is the rate at which the ledger stores ballots. **Each figure is one run,** and each finished run's tally was exact.

**The capacity was not constant.** It is the highest goodput of 30 s under a rising load: 40 and 44 a second for 0.6.0, 40 at 9808b643, and 53 at a7cde8b0. A fixed loop took 75 to 125 ms on that core, and changed within a minute.
All loads were multiples of 38, so "twice" is 1.4 to 1.9 times the capacity. The ramp's last steps also lack the open pages of later casts, which favours the capacity.

Wrong guesses:

- With a seventeenth of a core for each server, the open pages alone overloaded them, and nothing was left to measure.
- Pages that waited for the opening all got their Welcome at once, which overloaded the servers before a case began. No page now opens earlier.
- Two five-minute runs and a third case saturated four device cores. The run of 0.6.0 in the first row below had a driver that ran up to 74 s late, so it overstates the loss.

## 76 casts a second for 300 s

| Code | Stored a second, in each 30 s | After the close |
| --- | --- | --- |
| 0.6.0 | 11, 14, 11, 11, 15, 15, 21, 11, 19, 12 | Collapse. 39 of 17,467 who stayed were uncounted, and 2,467 of 5,713 who left. Some casts took over 300 s. |
| The retry budget and held deposits (489b4b60) | 15, 15, 21, 27, 13, 12, 12, 12, 10 | Stopped; its driver was saturated too |
| Also the timer and the new listener (f5d70ddb) | 27, 30, 22, 28, 27, 22, 20, 15, 14, 16 | 21, 16, 17, 11, 3, 1; stopped |
| Also a budget for fallbacks (e25476b1) | 20, 27, 17, 22, 19, 12, 19, 13, 18, 14 | 0 from second 470 to 740, with 12,507 deposits pending; stopped |
| **Also the proof of the overload, and queues first after the close (7ac1f6b4)** | 21, 24, 21, 16, 19, 25, 28, 38, 34, 25 | 64, 76, 65, 61, 46. **All 23,180 were counted.** |

The budget for fallbacks was withdrawn later (2908facd), and this case was not repeated.

| Lower loads for 300 s | Stored a second, in each 30 s | Counted |
| --- | --- | --- |
| 54 a second, 0.6.0 | 12, 15, 21, 26, 23, 21, 24, 26, 28, 25 | All but 102 of the 4,079 who left |
| 51, b63814bb | 35, 51, 48, 48, 33, 34, 33, 26, 28, 44 | All 15,770 |
| 48, a7cde8b0, on a fast core | 43, 45, 51, 44, 47, 42, 46, 46, 53, 50 | All 14,630 |

**The target of 80% at twice the capacity is missed:** the windows had 43 to 101% of 38, and 66% on average. Once arrivals stop, the same servers store 61 to 76 a second, so accepting a device and keeping its page is about 40% of a ballot's work.
At twice the capacity, that leaves a third by computation. 80% holds only up to about 1.3 times the capacity.

## The other cases

Everyone who stayed was counted in each of these runs. The cells give the members who left and were not.

| Case | 0.6.0 | On the way | The last run |
| --- | --- | --- | --- |
| 76 a second for 120 s, into the close | 99 of 2,377 | | **0** (55d90eef) |
| 114 a second for 60 s, into the close | 85 of 1,833 | 14 (e25476b1); 1 (b63814bb) | **4** (42f88165); its driver was up to 7 s late |
| 228 a second for 6 s on an empty reserve; half leave after 3 s | 367 of 480, at only 162 a second | 64 of 662 without the new listener (f8849197); 29 with it (1efbe030); 6 (1ca3bb98, a grace of 60 s); 3 (c09226ae) | **9** (42f88165) |
| 114 a second for 40 s; a gateway is killed with 530 to 590 held deposits | 310 of 1,332 | 6 (1efbe030); 18 (c09226ae) | **2** (42f88165) |

From c09226ae on, **none of these members had sent a deposit.** Most had no connection when they left, and the others had only just sent their Hello. So no held deposit was lost, and what remains is the wait for a handshake.

| Slowest answer, s (target 10) | `status` | `amend extend` | A trustee's copy lags |
| --- | --- | --- | --- |
| 0.6.0 at 76 a second, for 120 s | 21 | Over 60 | 16 |
| 76 a second for 300 s; for 120 s | 12; 16 | 30; 31 | 2; 3 |
| 114 a second; with the kill | 16; 24 | 39; 48 | 5; 6 |
| The rush | 18 | 29 | 8 |
| A CPU shortage (1ca3bb98) | 26 | 39 | 3 |
| 48 a second | 11 | 16 | 2 |

These times are of the whole commands, which make several requests in sequence.

## After a CPU shortage

For 10 s, the five servers had an eighth of their share. The median cast was 1.97 s before, and 1.76 s from 30 s afterwards (1ca3bb98, a grace of 60 s). But 0.6.0 recovers there too, at 16 casts a second.
[K573](../bugs/k573-recorded-fallbacks.md) needs more servers, so a model tester's script ran 22 servers and their devices on two shared cores. These runs have the budget for fallbacks that was withdrawn, and the last one's shortage began later.

| Median cast, s | 0.6.0 | Changed code |
| --- | --- | --- |
| 30 a second; from 10 s after the shortage | 83, and 90 of 1,500 were told "closed" | 21, all counted (b63814bb) |
| 20 a second; the same | 2.1 | 9.2 (b63814bb) |
| 20 a second; each 10 s from then | 1.0, 1.1, 0.9, 1.0, 1.0, 0.9 | 1.0, 1.7, 5.1, 3.6, 0.9, 1.0 (7ac1f6b4) |

We could not tell the last run's slow 20 s from the machine's noise. These runs do not show that the target is met.
