# Computation in the browser

## Problem

The budget is 1.5 s at 4x CPU throttling, and clustermates wait for each deal. With 8 options and
50 members a ballot takes about 620 fixed-base multiplications. At the design's 790 us each, that
is 2 s throttled before anything else.

All figures are from an AMD EPYC whose 32 cores other work kept at a load of 25 to 50.

## Does the throttle apply?

| `Emulation.setCPUThrottlingRate`, two runs, ms | 1x | 4x |
| --- | --- | --- |
| BigInt loop, main thread | 83, 90 | 323, 365 |
| The same loop in a worker | 84, 80 | 64, 78 |
| 1,000 WebCrypto Ed25519 verifications, main thread | 80, 96 | 323, 398 |

It does not apply to workers, so timing the real page would understate the cost fourfold. The
benchmark runs the worker's modules on the main thread and prints each step at both rates.

Two wrong guesses: I expected WebCrypto to escape the throttle, and it does not. I then used the
busiest renderer process's CPU time as a cross-check and got 760 ms for 219 ms of work. That process
was Chromium's own user interface starting, so I removed the figure.

## Options

| Change | Effect by itself | Kept |
| --- | --- | --- |
| noble's table multiplication without scalar blinding (`multiplyUnsafe`), 6-bit window | 0.59 to 0.27 ms each (Node, one run) | yes |
| Window of 5, 6, 7, 8 bits | 0.32, 0.27, 0.26, 0.25 ms each; table 12, 13, 25, 45 ms (Node, one run) | 6 |
| 3-bit window for the base point, which a ballot uses 4 to 28 times | 21.3 to 8.7 ms at 2 options, 32.5 to 29.2 ms at 8 (Node, alternating, medians of 9) | yes |
| Double-and-add for multiplication by a position | 37.2 to 16.0 ms at 8 options and 50 members (same method) | yes |
| Commit to random coefficients while the voter reads | Moves up to 80 ms (2 options) or 468 ms (8) at 4x out of the deal | yes |
| Batched affine additions | Estimated 250 ms at 4x with 8 options, but it means our own curve formulas | [later](#batched-affine-additions) |

With a table, `multiplyUnsafe` runs the same fixed sequence of additions as `multiply`. Blinding
protects a scalar that is used many times, and each of ours is used for one attempt. The values 0
and 1 both return early, and the prover multiplies a point by the bit so that both cost the same.

The page precomputes for 50 members, because it cannot know the roster in advance. In a cluster of
25, half of that is wasted. I prefer that to making 49 clustermates wait in a large one.

## Result

`npm run benchmark`, 4x, median of 5 in ms, 200 servers, roll of 2,000,000:

| Options, members | load | open | precompute | join | deal | confirm | release | receipt | total (slowest) | total at 1x |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2, 25 | 223 | 272 | 80 | 42 | 106 | 30 | 36 | 70 | 844 (971) | 174 |
| 2, 50 | 216 | 276 | 80 | 46 | 158 | 48 | 52 | 66 | 932 (1,099) | 189 |
| 8, 25 | 226 | 257 | 436 | 108 | 130 | 75 | 68 | 61 | 1,361 (1,383) | 288 |
| 8, 50 | 218 | 287 | 468 | 116 | 243 | 112 | 97 | 51 | 1,641 (1,824) | 334 |

The largest case misses the budget. The throttle slowed this run 4.7 to 4.9 times, not 4. A run of
the same code at a load of 46 gave medians of 1,071, 1,147, 1,715 and 1,559 ms, and 2,048 ms at
worst. It has not been measured on an idle machine.

A deal takes 1.2 to 3.4 times as long as a join, so the page reports four times its measured join
time to the coordinator as its expected deal time.

## Batched affine additions

The largest case missed the budget on an idle machine too (1.52 s), so I built the rejected option.
`fixed-base.ts` has one formula of our own, the chord rule. It leaves equal points, opposite points
and the identity to noble, and a test compares the two. Its tables hold odd multiples, so every
scalar takes the same additions, and the prover no longer multiplies a point by the bit.

| Change, alternating in Chromium | Effect by itself at 1x, 8 options | Kept |
| --- | --- | --- |
| Affine additions, batched in the proofs only | Total 358 to 340 ms (50 members, median of 7) | yes |
| One batch for a slot's 33 coefficients | Total 340 to 284 ms, precompute 111 to 65 ms (same run) | yes |
| Encode hashed integers without hexadecimal | Deal 42 to 39 ms (same run), within the noise | no |
| Our own batch inversion, to allocate less | Precompute 59 to 57 ms (25 members, second best of 12) | no |
| Random scalars from four 64-bit words | Precompute 57 to 60 ms (same run) | no |

With 8 options and 50 members at 4x, three alternating runs of `npm run benchmark` at a load average
of 12 to 18 gave these medians (maxima) in ms. The new commit also has protocol changes.

| Release 0.1.0 (fcf931c) | 1fc501e |
| --- | --- |
| 1,974 (2,089), 2,106 (2,205), 2,164 (2,574) | 1,344 (1,439), 1,459 (1,493), 1,415 (1,674) |

That is a third less. It has not been measured on an idle machine.

The benchmark overstates `load`. msgpack throws one exception as a feature test, which takes 26 to
29 ms at 1x under Playwright and 2 to 6 ms in a plain script. I left the benchmark unchanged, so
that its figures stay comparable.
