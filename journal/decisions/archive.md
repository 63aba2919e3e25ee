# Earlier releases are read by an archive

## Problem

Release 0.5.0 served three manifest versions and four entry versions, so that a running election could be upgraded. Every rule took
a `version`, and the state carried what only old verdicts needed. Upgrades caused K17, K57, K156, K188, K201 and K237, of which two had no
complete fix. Release 0.6.0 changes the proofs, evidence, checkpoints, amendments, roll, outages and results at once. An election
ends within days, so nobody needs to upgrade one; but its files must open for years.

## Options

| Option | Size | Verdict |
| --- | --- | --- |
| Keep the branches in the serving code | Every changed format needs one more | Rejected: this is the cause above |
| Copy the verifier of 0.5.0 with its imports, certificate and commands | Not built; its modules have over 6,000 lines, with provers and presentation | Rejected: two certificate pages to maintain, and translations for each |
| Subclass today's `ElectionState` and rules | Not built; the smallest | Rejected: each change to the serving state could change an old verdict |
| Own formats and rules, shared primitives, today's presentation types | 2,600 lines | Chosen |

`ArchivedManifest` is a `Manifest` whose digest is that of the old file, so the helpdesk, the key directory and the signature checks need no
second version. The old decision and its summary are verified with the old rules, and then copied into today's result type. They are not
decided again: today's rules word summaries differently, and call a plurality vote without votes `no_winner` instead of `tied`. A fixed
quorum stays fixed under amendments, which no fraction can express, so `ArchivedRules` keeps it.

The archive's state omits what no verdict or result reads: absences, reports, snapshots, and the exposure counts under entry versions 3 and 4.
It also omits the diagnosis of a faulty subtotal, so its messages name the entry but not always the field.

Only commands import the archive. One exception is the documented `audit.verify.verify_record`, which must keep accepting old records.

## How the rewrite was checked

The rules were rewritten, not copied, so the tests compare them with the old code. A plugin ran the ledger and audit tests of commit e337e4e, and stored
that code's decisions: 213 ledgers with 9,368 verdicts, 364 records of which 353 are forged or damaged, and 266 results. They take 1.8 MB and 6 s. Porting those tests
would have needed the old provers and builders. The vectors also fail when shared code changes an old verdict.

Once, 150 random ledgers with 29,056 entries, mixed versions and 19 kinds of rejection gave the same verdicts, counts and outages under both.
A line trace showed that the vectors miss the conflicts of amendments and the rules of sets, so those have their own tests.

## Exporting stopped servers

- The fixtures of 0.1.0 and 0.2.0 have no stored checkpoint at all, even after the result. Their whole log is exported as unconfirmed, and a receipt confirms a prefix.
  The open elections of 0.3.0 to 0.5.0 each have one entry after their best checkpoint.
- Unconfirmed entries go to their own directory. A flag in `ledger.jsonl` would let a script count them by mistake.
- The largest checkpoint is wrong after a recovery, which drops a longer commit. The latest term's is wrong without one, since a new
  leader may first commit less. The export takes the largest that extends the latest term's.
- Every row may be in SQLite's write-ahead log, and opening a database rewrites it. The export opens a copy of both files.
- There is no offline decryption, which would bypass the rule of one total.

## Tests that changed

| Test | Now |
| --- | --- |
| `tests/ledger/test_version_1_rules.py`, `test_version_2_rules.py`, the old-election case of `test_resumption_rules.py` | Their ledgers are in `tests/archive/vectors.msgpack.xz` |
| `tests/election/test_version_1_fixtures.py` | `tests/archive/test_vectors.py` and `tests/compatibility/test_releases.py` |
| The expected failure of K17 | A passing test of that permanent limit, in `tests/archive/test_forgeries.py` |
| Restarting, resuming and closing an old election in `tests/compatibility` | The same killed directories and device states must export or show every receipt, and servers must refuse them unchanged |
| `tests/independent/upgrade.py`, `tests/node/test_old_verdicts.py`, the three `old_election` tests of `test_skipped_proofs.py`, `test_ledger_without_proofs_…` | Deleted: their fault was an upgrade |
| Unusable server keys in an old manifest (`test_peers.py`, `test_old_manifests.py`) | Deleted: no server starts with such keys, as `test_identity.py` checks |
| Closing records of versions 1 to 3 | Deleted: that file belongs to one election, and only its server reads it |
| `test_only_clusters_that_open_after_the_first_proof_need_one`, `test_exposure_count_is_the_larger_…` | Every ledger needs proofs from its start, so the first has one cluster, and the second sets the count directly |
