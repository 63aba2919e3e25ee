# When the root replaces the reserve

## Problem

An exclusive depositor gets its receipt only after ten later members have deposited in its place. The root asks for those once the oldest deposit
has a certain age. The design's 150 s came from a model. A lower age gives earlier receipts, and counts more ballots through the trustees.

## Method

`python -m benchmarks.reserve_turnover`: five servers and four trustees in virtual time, 900 s of casts, and members who leave after 3 to 60 s.
The stay ends with a deposit's proof or a receipt. The receipt time is that of the subtotal's commit. Each row is one run, and every count was exact.

## One age (seed 1)

| Casts a minute | Age, s | Stay p50 / p99, s | Receipt p50 / p99, s | Receipts after 300 s | In peer clusters |
| --- | --- | --- | --- | --- | --- |
| 6 | 30 | 0.37 / 2.5 | 160 / 297 | 0 of 86 | 0 |
| | 75 | 0.37 / 2.8 | 151 / 308 | 1 | 0 |
| | 150 | 0.45 / 2.9 | 169 / 362 | 5 | 0 |
| | 240 | 2.24 / 2.9 | 209 / 403 | 14 | 0 |
| 20 | 30 | 0.37 / 2.7 | 54 / 85 | 0 of 296 | 0 |
| | 75 | 0.60 / 3.2 | 62 / 119 | 0 | 0 |
| | 150 | 2.28 / 3.2 | 95 / 194 | 0 | 7% |
| | 240 | 2.30 / 3.2 | 153 / 276 | 0 | 8% |
| 200 | 30 | 2.22 / 3.0 | 3.3 / 36 | 0 of 2,992 | 72% |
| | 75 | 2.26 / 3.1 | 2.8 / 80 | 0 | 88% |
| | 150 | 2.27 / 3.1 | 2.7 / 153 | 0 | 91% |
| | 240 | 2.27 / 3.0 | 2.6 / 243 | 0 | 94% |

**Wrong guess.** We expected a trade between the stay and the receipt time, and [had written](standing-lobby.md) that the stay does not depend on the age.
A lower age shortens both, since the root's request comes at once and a gateway's after 2 s. The real trade is against the peer share, and only where clusters form.

## Two ages (seed 2)

A second rule asks after 30 s if no cluster has opened for 30 s and a fallback is pending. Its variant needs more pending fallbacks than waiting tickets, so that a depositor has left.

| Casts a minute | Rule | Stay p50 / p99, s | Receipt p50 / p99, s | In peer clusters |
| --- | --- | --- | --- | --- |
| 6 | **150 s** | 0.46 / 3.2 | 179 / 299 | 0 |
| | And 30 s with any fallback | 0.42 / 2.4 | 153 / 269 | 0 |
| | And 30 s once one has left | 0.45 / 2.6 | 173 / 296 | 0 |
| 20 | **150 s** | 2.29 / 3.1 | 69 / 184 | 10% |
| | And 30 s with any fallback | 0.41 / 2.7 | 51 / 98 | 0 |
| | And 30 s once one has left | 0.75 / 3.0 | 57 / 121 | 0 |
| 60 | **150 s** | 2.33 / 3.3 | 11.2 / 164 | 59% |
| | And 30 s with any fallback | 2.32 / 3.3 | 11.6 / 163 | 57% |
| | And 30 s once one has left | 2.32 / 3.3 | 11.4 / 165 | 59% |

Both variants failed an existing scenario, whose members the 150 s serve better:

| Variant | Commit | Failure |
| --- | --- | --- |
| With any fallback | 0501cae7 | A twelfth member deposited, although eleven connected ones waited for a roster (`test_a_fallback_depositor_keeps_its_ticket`). |
| Once one has left | 173ae6a0 | After a pause of 45 s, members of a burst of 32 deposited and got no receipt from its cluster (`test_device_resumes_from_its_stored_state_after_any_frame`). |

## Choice

150 s stays, as the upper limit of [the later rules](#three-rules-by-the-traffic). A lobby cannot tell the first cast of a burst from slow traffic, so every lower age costs a burst after a pause ten receipts. One age of 30 s would also
move about 29,000 ballots a day into sets (computed), which is most of the 2% that a day may have. An age of 240 s makes many more receipts late at 6 casts a minute.

The price is in slow traffic: at 6 casts a minute, 5 of 177 receipts came after five minutes, and at 20 a minute the typical stay is 2.3 s instead of 0.4 s.

## The reserve at peak

On 200 machines at 40,000 a minute, 0.3% of the casts deposited and waited 7 to 16 s. That is far below any age above. Slow devices are 0.1%. We attribute the rest to
the reserve's size, which moves between 12, 22 and 32 as the reserved voters cross multiples of 500: the pending deposits varied from 13 to 32. Each fall allows a set, and each rise asks for ten.

We built no hysteresis. The reserve's members always wait, so by Little's law their total wait is fixed: about 22 s in each second. Under 0.1% of the casts
would each wait over 33 s instead, and the slow devices alone already fill that share.

## Three rules by the traffic

**Problem.** With one age, the reserve's members waited up to 170 s at any load. In the last minute, the age of 15 s made over 1% of 5,000 casts a minute wait. At 6 casts a minute, 3% of the receipts took over five minutes.

By Little's law, a shorter wait means more members who wait. So each rule below spends deposits only where they are a small share, or where the members would deposit anyway. None changes the ledger's rules or the reserve's size.

| Rule | Reason |
| --- | --- |
| The oldest deposit is due from 15 s on, once 250 voters for each deposit of the reserve have followed it | That is 0.4% of the casts, and so stays below the p99. It changes nothing under 1,200 casts a minute. |
| After 20 voters for each deposit in 10 s, the last minute's age applies only from 10 s before the close | The five-minute answer needs one replacement. The whole minute is for traffic in which that takes long. |
| With a pending fallback and no cluster since the oldest deposit, the ten requests start so early that they end at 150 s, but not before 60 s | Slow traffic needs 100 s for ten casts. The floor keeps the two scenarios that the age of 30 s had failed. |

`python -m benchmarks.reserve_turnover --age-s 150`, with the yes/no ballot. Each figure is one run, for seeds 1 and 2, and every count was exact. Each row depends mainly on one rule.

| Traffic | Figure | Before | After |
| --- | --- | --- | --- |
| `--rate 5000 --duration-s 50 --extra-s 50`, seed 1 | Longest receipt, s | About 150, by the rule | 45, with a p99 of 2.4 and a peer share of 0.9945 |
| `--rate 5000 --duration-s 60 --extra-s 15 --at-close` | Receipt p99, s | 14.1 (seed 1 only) | 3.5; 2.8 |
| | Receipt p99.9, s | 25.4 | 30.2; 28.2 |
| | Casts that deposited, of about 5,000 | 81 | 49; 50 |
| `--rate 6 --duration-s 900` | Receipt p90, s | 287; 262 | 226; 224 |
| | Longest receipt, s | 362; 299 | 308; 291 |
| | Receipts after 300 s, of 177 | 5 | 1 |
| `--rate 20 --duration-s 900` | Receipt p99, s | 194; 184 | 180; 221 |
| | In peer clusters | 7%; 10% | 4%; 11% |

The last minute's p99 is thus at its target of 3 s, but not safely below it: 1.0% of the casts still deposit. The reference ballot and real processes were not measured there.
The p99.9 of a short run is set by the last reserve, which waits for the end of the grace, and no turnover shortens that. A short run whose traffic ends early can get a worse p99.9, since its last reserve is older.

**What failed.** A set of ten leaves two old deposits, so each replacement of twelve costs twenty. Testing the third oldest deposit instead gave a last minute's p99 of 5.1 and 2.4 s, with 49 and 37 deposits, and a longest wait of 41 s instead of 31.
Two seeds show no gain from that, so the simpler rule stays.

**On real processes,** 614ceea9 and 4605040b ran alternately on an idle machine, with 8 servers and 5,000 reference ballots a minute in the last minute. Every count was exact.
The p99 fell from 16.5, 16.6 and 16.9 s to 2.95, 2.37 and 2.60. The p99.9 rose from 35 s to 40, 58 and 58, and the CPU time stayed at 35 to 39 ms.
