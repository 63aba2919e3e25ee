# Ed25519 lists or BLS aggregates in checkpoints

## Problem

Every receipt holds a checkpoint signed by a majority. At 200 servers that is 101 signatures, which
cost a Python device about as much CPU as the design allows for the whole ballot.

## Options

Commit `8704e1d` adds a BLS12-381 checkpoint (blspy; @noble/curves in the browser) and
`python -m benchmarks.checkpoint_signatures`; `f1868ae` removes both. The variant signs, aggregates,
finds an invalid signer and verifies, but was not wired into the replica or the manifest.

Milliseconds, range of three alternating runs on a busy machine. The browser figures are the first
call in a fresh Chromium page, and give BLS uncompressed keys that the page does not validate.

| | Ed25519, 8 servers | BLS, 8 | Ed25519, 200 | BLS, 200 |
| --- | --- | --- | --- | --- |
| Bytes | 330 | 97 | 6,666 | 121 |
| Signer | 0.02-0.03 | 0.45-0.55 | 0.02-0.04 | 0.36-0.53 |
| Leader | 0.38-0.42 | 1.9-2.4 | 6.3-7.5 | 5.4-7.1 |
| Leader, added to find an invalid signer | 0 | 6.9-10.3 | 0 | 161-187 |
| Python device | 0.38-0.42 | 1.3-2.0 | 6.3-7.5 | 1.4-1.5 |
| Python device, parsing the keys once | 0 | 0.12-0.17 | 0 | 2.9-3.6 |
| Browser | 1.3-1.7 | 142-178 | 11-15 | 125-157 |
| Browser, 4x throttling | 5-13 | 636-870 | 44-65 | 599-767 |
| Added to the page, gzip | 0 | 16 KB | 0 | 16 KB |

Throttling may not reach WebCrypto's own threads; four times the unthrottled time is also at most
60 ms.

## Choice

Ed25519. A page verifies two checkpoints, the election key's and the receipt's, so BLS would use
its whole budget of 1.5 s. At 8 servers BLS wins only on bytes.

The price at 200 servers is 6.5 KB for each receipt and 5 ms for each Python device. Wrong guess: we
expected BLS to relieve the leader, which checks only the aggregate. It must still decompress 101
G2 points, and ends up about level.
