# K721: `export --data` preferred a dropped branch to the result

A model tester exported five final directories, and one from before a rollback and a recovery. The decryption went to `unconfirmed/`.

**Cause.** The export had its own order, by term, and restored key directories reuse terms.

**Fix.** It uses [the recovery's rule](../decisions/one-rule-for-choosing-a-ledger.md): retired branches lose, no root overrides a close, and any other contradiction needs `--keep ROOT`.

**Tests.** `tests/audit/test_stopped_servers.py`, with an earlier, an equal and a later term.

**Cost.** Contradicting directories without a recovery or a close need the option.
Since [K810](k810-later-branch-counts-as-retired.md), so do those whose recovery does not name the other branch. In the tester's case the record still has the result, but `export` and `verify` exit with 3, since the dropped directory may be of a later branch.
