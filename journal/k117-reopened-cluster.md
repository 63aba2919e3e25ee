# K117: a revoked code counts in a cluster that a recovery reopens

A model tester found it. A backup held a stalled cluster, which was then aborted, and one member's code was revoked. After a recovery from that
backup the devices returned, and the cluster committed before the officer could restore the revocation.

**Cause.** The wait for the officer stopped only new clusters.

**Fix.** Until the officer confirms, and after a waiver, no server attests a subtotal and no coordinator submits one. An open cluster dissolves if it can.
Otherwise it finishes after the confirmation, or is aborted at its timeout. `amend resume` waits for that abort if it must restore a member's amendment.
No verdict changed. We rejected committing a stored completion, since that cluster too may have been aborted later.

**Tests.** `tests/simulation/test_recovered_clusters.py`.

**Cost.** Members who had released are exposed if the officer takes over 150 s, and `amend resume` can wait that long.
