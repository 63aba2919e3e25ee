# Vector ballots in the browser

## Problem

The page must seal up to 128 slots, and show a whole annual meeting on a phone. The targets for computation after the click, in
Chromium at 4x throttling, are 120 ms for yes/no and 200 ms for the reference ballot (13 motions, 7 of 26 candidates).

## Vector commitments

The reference ballot has 56 generators. A ballot commits to 4 vectors, and to 11 to 26 more for its polynomial.

| Option | Cost, in affine additions (counted, not measured) | Chosen |
| --- | --- | --- |
| A complete window table for each generator, as for `G` and `H` | 106,000 for the tables, then 2,400 a vector | Only for one bit |
| Straus's method with batched affine additions, 6-bit windows | 1,800, then 3,100 a vector | Yes |
| The same with 7 or 8 bits | 7% less for 15 vectors, but a second window size | No |
| noble's `interleavedMSMUnsafe`, as in the prototype | Not counted: its sequence of additions depends on the scalars | No |

The chosen method reuses the odd-multiple digits of `fixed-base.ts`. `P` adds `G_i` or `2*G_i` for each bit, and a test records every
field operation, noble's included, to show that all answers take the same ones. `C_0` is `P - M` from the stored join, which saves a
vector commitment after the click.

The page precomputes coefficients for 50 members, one at a time between frames, and again after an exclusion. For 20 members, 15 of
26 are wasted. That happens while the member reads; the alternative makes 49 clustermates wait.

## Results

`npm run benchmark`, 4x, 8 servers, 20 members, medians of five in ms after the click. The machine was never idle: its 32 cores had a
load of 37 to 76, and runs of the same code differ by 40%.

| Ballot | Runs |
| --- | --- |
| Yes/no | 130, 163, 132, 187, 175 |
| Reference | 196, 196, 200, 174 |
| 128 slots | 254 |

The reference ballot met its target narrowly, and yes/no missed it in every run. Directly before the run of 187 ms, the steps of
release 0.5.0's yes/no ballot (4b626f5) summed to 221 ms. With 200 servers, the receipt's signatures add about 40 to 55 ms.

Sealing takes 3 ms of about 45 at 1x. The rest is signatures, key exchange, hashing, and the schemas of frames and state, all with a
cold compiler. That is why the ballot's size matters little. Two attempts on it were dropped, since alternating runs showed no gain
beyond the noise. They deserve another try on an idle machine.

| Attempt | Without | With |
| --- | --- | --- |
| Hashed integers and scalars encoded without hexadecimal strings; yes/no and reference, 4x | 163, 132; 196, 200 | 183, 167; 192, 191 |
| The same hashing, and one import of the attempt's signing key; yes/no, 1x, medians of 16 | 61, 51, 74 | 57, 62, 44 |

## The ballot's screen

- All questions are on one screen, in one column. One screen for each question would put progress in the history of a shared device.
- At the limit, the other checkboxes are disabled, and a sticky line says why. Refusing an overvote only at the review would make the
  member search 26 candidates for the extra one.
- The order of candidates sorts hashes of the member's tag, so it needs no storage. Answers use the manifest's indexes throughout.
- The click count of an event does not reliably mark a double tap, so the cast button also ignores pointers for 500 ms.

The test of the back/forward cache began to fail with the new screen. The timer was the first suspect, and was innocent. The page was
evicted because a finalizer of comlink ran in it while it was cached. The test now removes `FinalizationRegistry`, so that it always
checks a restored page. The tests of migrated device states were deleted with that migration.

## Translations

A model translated the interface into four languages, and no speaker has reviewed it. The label is a field of the translation file, so
it reaches the page, the certificate and the command's output alike, and an officer removes it after a review. A site gets only the
languages of its questions: otherwise a Swedish ballot would appear in a French interface to anyone with a French browser.

## Shorter computation after the click

Chromium's profile of a yes/no cast at 1x had 11 ms in encoding, 9 in `hashFields`, 6 in decoding and 7 in WebCrypto's verification, key
exchange and imports. Most of the first three was compilation and allocation.

The variants alternated in one run of the benchmark, each in a new profile: 4x, a roll of 2,000,000, a cluster of 20, and medians of 9 (11 in C),
in ms after the click. Each row includes those above it. The load on the machine's 32 cores was about 13 to 20 in run A, and 30 to 50 in B and C.

| Change | Yes/no, A | B | C | Reference, B | C | Yes/no, 200 servers, B |
| --- | --- | --- | --- | --- | --- | --- |
| None | 182 | 343 | 296 | 395 | 392 | 378 |
| `hashFields` with one buffer and no hexadecimal strings | 199 | | | | | |
| Each join ID hashed once, and each Ed25519 key imported once | 167 | | | | | |
| Before the click: import the servers' keys, and run the code on a sample roster | 124 | 245 | | 287 | | 309 |
| A frame's schema selected by its tag | | 224 | 256 | 292 | 317 | 338 |

Together they save 11 to 35%, and add 0.5 KB to the script with gzip. Only the warm-up's gain exceeds the noise by itself. The first and the last
change are kept because the profile shows their work: `hashFields` fell from 9 to 3 ms, with the fewer calls. Both targets are missed in every run,
and no run had an idle machine. Unchanged code took 1.9 times as long in B as in A.

What remains is flat. At 1x, WebCrypto takes 7 ms on the calling thread, schemas 7, hashing 3 and sealing 2.5.

## Meeting the targets

A profile at 1x had 5 ms in zod's encoding, mostly of the stored state, and for the reference ballot 2 ms in `encodeScalars`. zod encodes a schema that has checks in two passes, and every
key and index had one. The variants alternated, each in a new profile, on three cores of an AMD EPYC at a load of 20 to 30. These are medians in ms after the click at 1x, and each row includes those above it.

| Change | Yes/no, 25 runs | Yes/no, 13 runs | Reference, 13 runs |
| --- | --- | --- | --- |
| None | 30.1 | 37.4 | 34.6 |
| Bytes, indexes and records validated by a schema without checks | 28.4 | 29.9 | 31.5 |
| Scalars written as four 64-bit words | 28.2 | 28.1 | 29.7 |
| The warm-up runs four times | 22.9 | 23.1 | 31.1 |
| It also decodes a proposal, a certificate and a receipt, and signs and verifies | 19.4 | | |

The fastest runs differ less: 20.4 and 16.8 ms in the first column's first and last row. At 4x, in 11 alternating runs, all changes took yes/no from **139 to 95 ms**, and the reference ballot from **147 to 129**.
`npm run benchmark` then gave 92 and 138 ms. Both targets are met with 8 servers. The earlier 292 and 317 ms came from a machine with more load: the unchanged code took 147 here.
The longer warm-up costs 15 to 40 ms at 1x while the member reads, in four parts between which a click is handled.

**What failed.** Reaching zod's constructor as `z.core.$constructor` doubled the script's load time, from 58 to 111 ms. A direct import from `zod/v4/core` restored it.

**Not built.** Encoding the state without validation would drop the check that what is stored can be read again. The reference ballot's largest remaining part is the commitment to its partial sum, 4 ms at 1x, which needs the shares.
