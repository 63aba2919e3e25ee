# K117: a revoked code counts in a cluster that a recovery reopens

A model tester found it. A backup held a stalled cluster, which was then aborted, and one member's code was revoked. After a recovery from that
backup the devices returned, and the cluster committed before the officer could restore the revocation.

**Cause.** The wait for the officer stopped only new clusters.

**Fix.** Until the officer confirms, and after a waiver, no server attests a subtotal and no coordinator submits one. An open cluster dissolves if it can.
Otherwise its timeouts pause, and it can finish after the confirmation. It is aborted if it blocks an amendment, for which `amend resume` waits.
Our first version let the timeouts run, which exposed such clusters unless the officer resumed within 150 s.
No verdict changed. We rejected committing a stored completion, since that cluster too may have been aborted later.

**Tests.** `tests/simulation/test_recovered_clusters.py`.

**Cost.** Its members wait for the officer, and must be connected again afterwards. An amendment for one of them exposes all, and takes up to 20 s more.
