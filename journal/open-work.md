# Open work

[bugs](bugs/README.md) has the state and the tests of each id.

[Known issues](../docs/known-issues.md) describes each open bug.

## Next, worst first

1. K218 is worse under ticks than in 0.5.0. K226's wrong time and K29's certified end are open too.
2. A recovery that drops a confirmed set left 0 of 12 deposits counted. Confirming an identical set again is proposed, but not modelled ([test](reviews/trustees-on-real-processes.md)).
   That review's other finds, and the malicious gateway's fallback requests, have no expected-failure tests.
3. K282 has no test, since its seeds shifted. The independent scenario `run_forging_follower` left 1 of 691 voters uncounted in the old lobby, untraced.
   Seed 733024 of `tests.consensus.test_malicious_simulation` needs a second recovery.
4. Unreviewed: the fixes of K287 to K290 and of the mirror's wait, rule 7's replaced test, and the exclusion of inadmissible deposit entries in `test_every_message_and_entry_type_is_forged`.
5. Standing cluster: 290 seeds ran before K290's fix, and 60 after it. `--scenario standing` lacks malicious servers and recoveries, most rules lack a planted bug, and
   `tests/independent` knows no deposits. Not measured: 200 servers, a day's traffic, a region's loss at 80% of capacity, CPU starvation and the turnover.
6. Delete the old lobby. The end-to-end harness and the benchmarks still use it, and `examples/inventory.toml` names no trustees.
7. Vector ballots missed two targets on a busy machine: 130 to 187 ms after the click for yes/no (120), and 7.6 to 8.5 ms to verify a reference ballot (7). Its p99 at 5,000 a minute is
   unmeasured. Python 3.14 waits for a [binding](decisions/secp256k1-binding.md). Mail sends 855 to 936 messages a second (1,000).
8. `docs/performance.md` and the page's sizes are those of 0.5.0 and earlier. `ledger/state.py` and `device.ts` need splitting. Full sets can exceed evidence repair's 8 MiB.
9. Not begun: capacity, the gateway's `Cast`, the start-up mode, the trustees' key part, postal votes, deployment, cancelling, `make test-fast` and the manual's rewrite.

## Leads that nobody has tried

The settled ones are in [leads-clients](reviews/leads-clients.md), [leads-ledger](reviews/leads-ledger.md), [leads-lobby](reviews/leads-lobby.md) and [leads-tools](reviews/leads-tools.md).
[promise-verdicts](reviews/promise-verdicts.md) compares the documents with the brief.

- By reading, K95's dissolve may lose members with slow storage, as K253's attempt did.
- With a 3 s fsync and over capacity, an honest leader was once deposed for taking over three clusters of one voter.
- A member whom only the ledger marks, as on a new device, is not told that first-time voters are needed (K221).
- With slow disks, a link that is cut before the roster, and no other gateway, some simulated devices have no result after 60 s (K276).
- On slow disks, an acknowledgement with a later term can make a new leader step down at once (K278).
- One benchmark run on a contended host left four connected voters without a receipt ([release-0.5-checks](reviews/release-0.5-checks.md)).
- Duplicate entries above capacity, a read-only remount, and corruption on several servers have no verdict.
- `verify` of a record without a result does not mention lost evidence.

