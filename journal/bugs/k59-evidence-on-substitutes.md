# K59: evidence on former substitutes was declared lost

- **Found by** two model testers of 0.4.0. After every holder lost its disk, the export lacked evidence that live substitutes stored.
- **Cause.** A search asked the holders, and substitutes only for holders that were down at that moment.
- **Fix.** It asks the live holders in turn, and then all other servers at once. HTTP requests for one cluster share a search.
- **Rejected.** Asking 200 servers in turn would outlast the client's 30 s timeout.
- **Same mistake elsewhere.** One 30 s deadline covered a whole export, so a later miss counted as lost at once. Each subtotal now has its own.
- **Tests.** `tests/node/test_evidence_repair.py`, `tests/election/test_missing_evidence_timeout.py`. Both reproductions pass.
- **Cost.** A failed search sends one small request to every server. An export waits 30 s for each run of 2,048 subtotals that has a loss (64 for
  `/v1/record`).
