# A rollback of all servers is reported by whoever holds a checkpoint

**Problem.** All servers return from snapshots of both their directories. They then equal servers after a power cut, so they start,
20 of 40 receipted ballots are gone, and `ruvera status` exits with 0. [No server can detect this](../bugs/k9-rolled-back-directories.md).
But every receipt holds a checkpoint that a quorum signed, and that the restored ledger contradicts.

## Options

| Option | Verdict |
| --- | --- |
| Every cold start needs the operators' consent | Rejected. A power cut must heal unattended, and operators who restore snapshots would consent without knowing of the loss. |
| The client only tells its user | Rejected. One member knows, voting goes on, and the certificate is clean. |
| A server that sees a contradiction halts, or keeps a flag | Rejected. A flag is in no record, one malicious server can claim it, and halted servers cannot recover. |
| The report is a ledger entry | Chosen. Every server and the offline verifier give the same verdict, and the record keeps it. |

A recovery drops commits on purpose, and their receipts must not halt the election again. What tells them apart?

| Option | Verdict |
| --- | --- |
| The checkpoint's term is before the recovery's | Wrong. Restored key directories reuse terms, in both directions. |
| The number of recoveries before the checkpoint | Wrong after a rollback to before two recoveries: one more recovery retires nothing of that branch. |
| Only the ledger's current recovery digest counts | Wrong. A rollback to before a recovery is then silent. This is the planted bug `retire_unknown_digests`. |
| A recovery retires the digests that its ledger knows: its own earlier ones, and the reported ones | Chosen. |

## The cases

- **A report races with commits.** The report contains the checkpoint's root, so no ledger that has this root can hold the report at an index below `size`.
  A deposed leader may accept it speculatively, but that branch cannot commit. Servers pass a read barrier before they submit, so a healthy ledger gets no entry at all.
- **A rollback to before a report.** The reporters still hold their checkpoints, and report again. The officer's file is therefore replaced only once it is included or retired.
- **Key generation and the grace.** Keys are still generated, since that is harmless. The pause is that after a recovery: no cluster opens or is attested, as the rollback
  may have dropped a revocation, and no grace time passes. Amendments still commit, so the officer can extend.
- **After the close.** Key directories have signed one total, so withholding the decryption would gain nothing. The result is published with a warning.
- **A malicious leader** that ignores the report is deposed like one that ignores any entry. Clients require `f + 1` equal answers, so an honest server has it.
- **Replays.** One report is accepted for each recovery digest, and a quorum must have signed that digest. Accepted reports are thus bounded by real recoveries.
- **Floods.** The route has its own queue in the API's CPU budget. An included, retired or reported checkpoint costs one Merkle root and no signature check. A forged one fails at its first false signature.

## Corrections to the first proposal

1. **The new recovery digest covers the reported ones.** A `recovered` entry is signed for a term and an index only. After a rollback to before it, a malicious leader could report the
   lost branch, replay that entry and the officer's `voting_resumed`, and so resume voting under a digest that was retired at birth. No later rollback would have been noticed. Now the digest is new, and the officer must sign again.
2. **The certificate lists reports after the result too.** It otherwise ends at the result, so that every export gives the same one. A member may well check a receipt only then.
3. **`voting_resumed` and `officer_waived` are rejected during the pause.** They would have no effect, but the officer's command would have said that voting has resumed.
4. **The report's route may exceed 16 KiB.** A full start of 200 servers has a checkpoint of 17.6 KB in JSON, and 1,000 servers one of 88 KB. Fewer signatures would not prove that kind of commit.
5. **A server answers `included` only after a read barrier.** A server that the rollback missed still has the checkpoint, and would have reassured the reporter.

## What remains

- A recovery that drops an earlier recovery does not know that one's digest. Its checkpoint then pauses the election once more. A ledger with recovery B and a checkpoint after recovery A look the same whether
  B followed A, or A followed B and a silent rollback returned to B. Signed times could order them, but snapshots restore clocks too. Retiring such digests while the officer is awaited would have made one nested rollback continue without a recovery.
  We chose the pause. `amend resume` reports the officer's checkpoint first, so it usually happens before voting resumes.
- Nobody can report commits of which nobody outside the servers kept a checkpoint.

## Tests

`test_snapshots_of_both_directories_carry_no_cold_start` expected the impossible, and was an expected failure. It now asserts that the restored ledger starts and that an earlier checkpoint contradicts it.
The same fault runs to the certificate in `tests/end_to_end/test_rollback.py`, and with honest, stale and malicious reporters and eight planted bugs in `tests/simulation/test_rollbacks.py`.

Deleted with single-phase checkpoints, since no running election is upgraded: `tests/consensus/test_upgrade.py`, and the model's `upgrade` scenarios with their two promises. Its one test of a current
election, that a base needs a certificate, moved to `test_false_messages.py`.

Seed 733024 of `test_malicious_simulation` fails since checkpoints have one more field, most likely because the forger's random choices shift. It has no recovery, so every recovery digest is empty.
A malicious leader of five servers commits the rejoins of only three honest ones, whose consent thereby lapses. They and the fourth, which has no data, then need the malicious vote or another recovery, which status asks for.
The threat model allows that, but the test recovers only once. 121 other seeds with five servers pass, as do 235 on the earlier code.
