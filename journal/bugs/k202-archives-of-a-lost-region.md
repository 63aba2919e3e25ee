# K202: a quorum could lack the evidence that was committed while a region was down

- **Found by** a model tester, by reading. In the simulation, 9 of 25 servers had a copy, although 10 disks may be lost.
- **Cause.** The [further copies](k12-lost-evidence.md) went to consecutive servers, whether they ran or not.
- **Fix.** Servers that were down at the commit are skipped. Older subtotals are not copied again, since the stopped disks have them.
- **Remainder.** A server that took such a copy and loses its disk does not fetch it again. Until the region has caught up, that disk counts among the lost ones, as in K12.
- **Test.** `test_every_quorum_has_the_evidence_that_is_committed_while_a_region_is_down` in `tests/node/test_evidence_repair.py`.
- **Cost.** While one region of four is down, the others store a third more of the new evidence.
