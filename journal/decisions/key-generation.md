# Distributed key generation

## Problem

The design fixes the dealer set "after the complaints", but the ledger has no clock, and any server
may be down. At 200 servers a dealing is 13,250 bytes and goes to every server.

## Choice

There is no complaint round. The dealer set is the first majority of valid dealings. A confirmation
proves knowledge of the share for that set, a valid complaint removes the dealer and all
confirmations, and `ElectionOpened` makes the set final. Each server's next step is then a function
of the committed ledger, and it stores nothing. I rejected a separate entry that fixes the set after
a timeout, without building it: a complaint that arrives later could leave too few valid shares to
open, with no way back.

"Well over a majority" is two thirds, lowered to what the loss of a region leaves. With 3, 4 or 5
servers in four regions this is the bare majority: both goals cannot hold there. The leader waits 2 s
more unless all have confirmed, and a server that never confirmed still derives its share later.

## Measurements

| Verifying 101 dealings on one server | CPU, three runs |
| --- | --- |
| Each share against its own commitments | 173, 178, 182 ms |
| The sum only, and each share after a mismatch (chosen) | 26, 35, 36 ms |

Creating a dealing takes 13 to 22 ms. Judging the whole key generation takes 0.29 to 0.46 s on each
server; it derives 200 verification keys, which decryption reuses.

The next table is from the deterministic simulation at 200 servers, with 60 ms between regions. It
models neither CPU nor bandwidth, so its times are lower bounds.

| | Dealings | Most sent by one server in 250 ms | Total traffic | Leader live to open |
| --- | --- | --- | --- | --- |
| All servers at once (one seed) | 200 | 16.3 MB | 555 MB | 0.78 s |
| Turns by index (chosen; three seeds) | 101 | 1.4 MB | 484 MB | 7.66 s |

I guessed that turns would halve the traffic, and that the leader would send 260 MB. Both were
wrong: the total fell by 13% although the dealings halved, and with the ledger's relays the busiest
server sent 30 MB. Turns cause many small commits, and each sends a 6.7 KB checkpoint to every
server: 183 of the 484 MB.

Turns stay because they cut the burst twelvefold, for 7 s of a 60 s budget. At 5
servers the same simulation opens in 0.56 s.

Real processes, pinned to 6 cores of a heavily loaded machine, from the first HTTP answer until all
servers are open, leader election included: 0.87, 0.63 and 1.66 s at 5 servers; 4.2, 6.2 and 5.9 s at
40. These runs did not include 200 real servers.

2,000 seeds of `test_result_is_exact_under_faults_during_key_generation_and_close` passed: 3 to 9
servers, 5% message loss, crashes, wipes, pauses and partitions of one server at a time.

## Details that matter

- A dealer proves knowledge of its ephemeral key. Otherwise it could copy an honest dealer's, send
  invalid shares, and have the complaints reveal the honest dealer's shares.
- A share is encrypted with an additive pad. The commitments authenticate it, so an AEAD tag would
  add 3,200 bytes to a dealing and a second kind of complaint.
- `secp256k1_ecdh` is the constant-time multiplication. I did not measure timing leakage; a test
  checks that no secret reaches the variable-time routine.
