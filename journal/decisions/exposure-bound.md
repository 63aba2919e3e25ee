# Bounding exposure

## Problem

Release 0.2.0 required 10 unexposed members in each set, and its test showed by Gaussian elimination
that no combination of sums isolates a ballot. That test worked in the scalar field. Ballots are 0 or 1,
so seven aborted sums can combine to `D + 11v` with `D` at most 10, which reveals `v`.

## Options

A set needs some unexposed members for each member in its second sum, and 20 for each in a later one.
The design proposed 2, to be replaced by 4 if six sums let servers guess more than 85% of ballots.

`tests/privacy/inference.py`, as of release 0.5.0, builds the largest tree of sums that 2,000,000 voters allow, and runs
belief propagation over the integers. With 100,000 samples:

| Sums of the target; of its companions | 2 and 20 | 3 and 20 | 4 and 20 |
| --- | --- | --- | --- |
| 2; 2 (no voter casts again) | 74.2% | 71.1% | 70.4% |
| 3; 3 | 77.6% | 74.1% | 72.9% |
| 6; 2 | 81.9% | 78.4% | 77.0% |
| 6; 6 | **86.3%** | 81.9% | 80.1% |

One sum of 10 gives 62.3%, which is the exact value. We use 4 and 20.

The figures for two sums are within about a point of the design's 73% and 70%. For six sums at 4 and 20
the design reports 82%, from an attack that we could not reproduce, so ours may be two points too low.
That is also why we did not take 3, which would then leave a margin of one point.

The row "6; 2" finished first and suggested that 2 would do. The limit is exceeded only if companions
also obey "vote again" four times, and only near the top of the tree, where their sums are affordable.

## Costs

- A fully exposed cluster of 25 needs 100 new voters, not 50. This matters in the last minutes and under
  slow traffic. We did not measure the difference in uncounted voters.
- The threshold of a roster of 25 fell from 17 to 15. In `benchmarks.device_cpu`, with all of this
  release's device changes, a ballot took 4.9, 6.5 and 5.9 ms, against 4.7, 6.8 and 7.3 ms for 0.2.0 in
  alternating runs on a busy machine. No change is visible above that noise.

## Details

- The weights add up. Otherwise one group of 20 would cover second and later sums together.
- A cast that follows an unresolved seat gets its own sum, even if that seat then turns out to be exposed.
  Otherwise the voter would be told to vote again right after doing so.
- An exposure flag of 0.2.0 becomes a count of 1, although it may stand for more sums.
- `tests/privacy/test_differencing.py` finds the weights by proposing sets to the Python device and to
  the page's, and feeds what they confirm to the model.
