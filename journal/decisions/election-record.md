# The election record and its verifier

## Problem

The record of 2,000,000 ballots must be streamed by a one-core server, be readable by an auditor, and verify
in 3 minutes on 32 cores. A failure must name the item, and a Merkle root alone names nothing.

## Choices

These were decided by reasoning; the alternatives were not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Archive | Uncompressed ZIP with sizes after the data. The verifier reads two members side by side. | tar needs each size first, so the server would spool 2.4 GB or split the files into segments. |
| Ledger line | Named fields only; the verifier rebuilds the signed bytes from them. | Base64 payloads are unreadable. A payload plus a readable copy stores everything twice. |
| Evidence | Base64 in JSON lines, a third larger than binary | A second framing format to specify and fuzz |
| Rules | The servers' `judge_entry` and `verify_evidence` | A second implementation would catch shared bugs. The auditor's guide states this limit. |

Faults are located by redundancy. Each line has its index and leaf hash, and evidence is read in step with the
ledger. A forger who renumbers and rehashes is located by the attestations. One who also drops the evidence
leaves an opened cluster without an end, which is listed when the first decryption share fails. Two cases are
rejected but not located: a rehashed change that obeys all rules, such as of `wall_time_s`, and the removal of
every trace of a cluster. The record then has no information about the original.

## Measurements

`python -m benchmarks.generate_record --ballots 2000000 --servers 200 DIR` makes a 2.9 GB record of a
two-option question with real proofs (3,200 CPU seconds). The machine is a 32-core AMD EPYC that other jobs
shared. Each row is one run of `ruvera verify`.

| Cores allowed | Load average | Result |
| --- | --- | --- |
| 6 | 46 to 58 | Complete, with exact counts: 289 s, 1,603 CPU s (0.80 ms a ballot), 959 MB summed RSS |
| 32 | about 54 | Interrupted after 59 s, at 948,400 ballots |
| 32 | 29 to 34 | Interrupted after 59 s, at 1,045,200 ballots; it got 18 cores on average |

A complete 32-core run was not made, because the cores were shared. The partial runs extrapolate to about
2 minutes. The parent process replays the ledger in 55 CPU s, and the workers need 48 s on 32 idle cores, so more
than 32 cores would gain nothing unless the attestation checks moved to the workers.

The completeness check of `ruvera keys erase`, which skips the evidence proofs, takes 38 s on one core from
the ZIP archive of that record.

## Failures and wrong guesses

- The first exporter required a result. A forged subtotal blocks the decryption, so the record was unavailable
  exactly when it was needed. `ruvera export --without-result` fixes that.
- The first interrupted run hung in `ProcessPoolExecutor.shutdown`: SIGINT had reached workers inside their
  queue reads. Workers now inherit a blocked SIGINT, and exit when their parent dies. No small record had shown it.
- Fuzzing found that an archive with bytes removed has negative member offsets, which surfaced as a bare EINVAL.
- Key erasure was first planned to ask the servers for the result. Servers cannot start without keys, so that
  could destroy the only way to export the record. It requires a complete record instead.

## Open

If every holder of one cluster's evidence is lost for good, the export fails and names the cluster. There is
no export with gaps. The export has not been timed at 2,000,000 ballots.
