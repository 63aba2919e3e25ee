# Answers without a proof, and an election day by the guides

## Problem

Receipts, keys and checkpoints carry proofs. The counts in `/v1/result`, "no receipt", the voted flags and the
end of the amendment list do not, and clients took them from one random server. So one malicious server of five
could show a false outcome to a fifth of the readers, or remove chosen members from a reminder. A forged
amendment list failed the command instead of causing a failover.

A proof for the last amendment of a page had seemed to cover the earlier ones. It does not: the officer often
signs two amendments with one sequence number, because a rejected one does not consume its number. A server can
list the rejected one in place of the committed one.

## Options

| Option | Assessment |
| --- | --- |
| Replay the ledger in the client | Exact, but 160,407 entries at 2,000,000 ballots for each helpdesk call |
| A state root in each checkpoint, with absence proofs | A new format, and hashing on every commit's critical path |
| Compare whole responses of `f + 1` servers | Honest servers' voted flags differ while ballots arrive |
| **`f + 1` servers for each item** | Chosen. No server changes |

Only the last was built. A query takes at least `f + 1` requests in sequence: 310 instead of 62 for the reminder
list of 2,000,000 members at `f = 4`. That was not timed. A proven answer still takes one. With fewer than `f + 1`
live servers, `result` needs `--server`, and `export` fails. With the required count set to 1, seven of the nine
tests in `tests/admin/test_malicious_server.py` fail.

## Other findings of the election day

A model followed the guides on five local servers with 63 members, before it read the code.

- A last row `Total;64` was an error that `--skip` could not resolve, although a spreadsheet cannot open a large
  list to delete it. Such rows, rows without an ID and exact duplicates are now doubts that can only be skipped.
- For the same 15 of 21 votes and 4 blank ballots, the page showed 71.4%, and the certificate and `ruvera result`
  60%. All now divide by the votes that the rule counts.
- The officer's guide never made the proof that operators need to erase their keys. The operator's guide said to
  do nothing about a lost region, but with 3 of 5 servers the close waits for `ruvera recover`.

## The election day test

It raced against closing times 3 to 15 s away. It now shifts the servers' wall clocks. We expected exactly 20 voters
to form one cluster at any speed. On two cores shared with three busy loops and a second test, a cast was still
pending after a minute in 3 of 6 runs, with one cluster committed. The likely cause is a device that missed the
0.4 s deal timeout, and then had no second cluster. The test's servers now wait 10 s for a deal, and 10 of 10 runs
passed. An earlier series with this change, at a load average of 50, was inconclusive: five runs passed, and at
least two reached our 75 s limit about 30 s after their servers had started. A real voter in a small election can
be left alone in the same way.

## Cost at 2,000,000 ballots

One run of `ruvera certificate --site`, under `nice` on 6 cores of a shared AMD EPYC (load average 30 to 50), on a
record of 200 servers from `benchmarks/generate_record.py`. The main process peaked at 208 MB.

| Step | Wall time |
| --- | --- |
| Verification | 303 s |
| Certificate | 3 ms |
| Static files (10,319, 397 MB) | 14 s |
