# Voting codes and the roll import

## Code length

The roll is public, so anyone can test guessed codes offline. Without a salt, one guess would test all
2,000,000 keys, a loss of 21 bits. The key is therefore derived from the voter index and the secret together.

| Option | Characters | Work to find any one code | Cost |
| --- | --- | --- | --- |
| 56-bit secret, with a 100 ms password hash | 20 | 2^56 slow hashes | 55 CPU hours for an import (calculated) |
| **96-bit secret** | 28 | 2^96 key derivations | 27 us a member (measured) |
| 136-bit secret | 36 | About 2^126, the limit of Ed25519 | Two more groups to type |

The alphabet is Crockford's base 32, so O, I and L are read as 0 and 1. The checksum is 20 bits of SHA-256,
which a browser already has; about one typo in a million passes it, and then fails against the roll.

An addition to the design: voter indexes are shuffled. The ledger publishes who voted by index, and row order
would let anyone with the member list identify them.

## Import of 2,000,000 rows (limit: 2 minutes, 2 GB)

CPU microseconds for each row: key derivation 26.8, code formatting 7.5, parsing 4.0, CSV writing 3.1,
shuffle 2.1, secret 2.0, Merkle tree 2.0.

The first version (only key derivation in worker processes) assumed that the rest was negligible. It was half
of the CPU time, partly because `base64.b32encode` is pure Python. Now the workers also format the codes and rows.

The input is from `benchmarks/generate_members.py`, on a shared 32-core AMD EPYC. RSS is summed over processes.

| Version | Cores | Wall | CPU | Peak RSS | Load average |
| --- | --- | --- | --- | --- | --- |
| First | 8 workers | 110 s | 129 s | 1,172 MB | 62 |
| First | 2 | 92 s | 119 s | 1,098 MB | 84 |
| Current | 8 workers | 37 s | 125 s | 871 MB | 26 |
| Current | 2 | 69 s | 115 s | 920 MB | 21 |

These are single runs under different loads, so they overstate the gain. Alternating runs on 200,000 rows give
the fair comparison: 8.3, 7.5 and 7.7 s before, and 4.0, 5.1 and 5.0 s after. A look-up scans the codes file in 4 s.

## Member lists

The importer ran on 48 variants of `examples/members.csv` (separators, title rows, quoting, line endings and
changed text). It found two faults, both now errors with a line number: a trailing line of punctuation became a
member with a valid code, and control characters in a name reached the mail-merge file.

Nothing ambiguous is guessed. A file that is not UTF-8 gets a message that names `--encoding`. IDs that differ
only in case are duplicates unless the registrar says otherwise, because a second code is a second vote.
`motion_option` has no default, because "the first option" would invert the outcome of `["No", "Yes"]`.
A footer with an unknown label and the full number of cells still reads as a member, so the guide asks the
registrar to compare the count.

## Following the guides

A script followed the three guides with 12 server processes on loopback and 42 `ruvera vote` processes. It
wiped a disk, stopped a region, killed every server, saw the cold start refuse with 7 and resume with 9, and
verified the exported directory and the archive: 28 to 14, as cast. The systemd unit was only checked with
`systemd-analyze verify`; the installation and browser certificate steps were not run.
