# K702: the ledger accepted several encodings of an entry

A model tester found it on 0.6.0's processes, with one server's keys. An `election_opened` without its empty last field stopped every unpinned page. A `decryption_shared` with a wider array header made every result proof invalid.

## Cause

The decoder fills in omitted trailing fields and accepts any width, and only consensus entries had to be canonical. The page required the fields, and the proof selected its entries by the record's `type`, which is `raw` for such a payload.

## Fix

- Under manifest version 5, a payload that differs from its entry's encoding is `malformed` (`decode_judged_entry`). Refusing it only at admission, as first proposed, is not enough: a malicious leader appends without an admission, and followers then judge the entry themselves.
- Ledgers of version 4 keep their verdicts. The proof selects by the decoded payload, and the page has the two defaults that it lacked, which also settles the lead on a short `cluster_aborted`.
- `keys prove-result` verifies the proof before it writes it.

Cost: one encoding for each entry, on the servers that check its signatures.

## Tests

`tests/ledger/test_entry_encoding.py` and `web/tests/unit/entries.test.ts`.
