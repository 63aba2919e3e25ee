# K107: an export did not finish while lost evidence's holders were silent

- **Found by** a model tester, with 17 servers and five paused holders. Three of six exports had no record after 200 s.
- **Cause.** A server waited 2 s for each silent holder in turn, and the client needs five refusals within 30 s.
- **Fix.** Holders that are not live are asked together with the other servers ([K59](k59-evidence-on-substitutes.md)), so a refusal takes 2 s.
- **Test.** `test_holders_that_are_down_share_one_timeout` in `tests/node/test_evidence_repair.py`.
- **Cost.** A holder that is wrongly thought to be down is asked later than before, together with servers that have no copy.
