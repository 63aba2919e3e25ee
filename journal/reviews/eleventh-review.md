# Eleventh review of release 0.4.0

The reviewer, a model, wrote none of the code, so this is no expert audit. It reviewed 394ccc6 for about 30 minutes, mainly the changes since 8310d69.

**Finding 1 broke a claim** of docs/ledger.md: that no candidate can drop what a running honest server holds. The threat model had just removed
that limit. Both findings need two recoveries. We found nothing that breaks a claim short of a recovery.

## Findings

One of five servers is malicious. A first recovery drops 20 ballots, and 24 others then get receipts. Three disks are restored, and one honest server keeps its log.

| | Fault | Case of `test_former_leader_cannot_resume_a_dropped_log` |
| --- | --- | --- |
| 1 | The backups hold the dropped log. Their servers give up the holder's lock, and sign a recovery without the 24 ballots. | `backup` |
| 2 | The backups are older. The last leader sends the dropped commit in a fetch reply, before the lock transfer. No recovery follows in 60 s. | `fetch` |

**The design assumed that the higher lock decides.** But a commit is never replaced, so the first branch that a server commits decides.

A consenting server now asks its source for a commit proof, and does not vote once a later commit contradicts its own. Its status tells the operator
to empty the disk. It also follows no leader until it has fetched the latest offered term.

**Cost.** A consenting server follows a leader about 3 s later. A malicious holder of a later commit can block servers with a dropped log, until they restart without it.
The test of a replaced lock now sends its round after those 3 s.

## Each claim

In 12 *joint runs* on the fixed code, 1 or 2 of 5, 8 or 9 servers led, withheld branches, reused records and lied to devices. Disks were lost three times in each.
All passed the monitors and the final checks.

| Claim | Tried | Result |
| --- | --- | --- |
| P1, P8; a receipt is final | Joint runs. By reading: terms in the key directory. | Held, short of a recovery |
| P2, P5; one total | The monitors in the joint runs, and no attack of our own | Held |
| P3, P6, P7; the count is exact | Joint runs | Held |
| P4; no wrong outcome | Joint runs. By reading: the ninth review's refusals and read barrier. | Held; its fault 4 was still open |
| The result is obtainable | Standbys were sent oversized, replayed, out-of-range and old-version openings | Held |
| Only the officer resumes voting; a quorum can close | Waivers with too few, repeated and forged statements, a replay after another recovery, and an opening after a waiver | **The script failed, and was not diagnosed** |
| Recoveries | The two scripts above | Broken, and fixed |

## Suspected, by reading

- We read `has_no_draft` before it was merged. A malicious coordinator, or a draft's malicious second holder, can have a released sum aborted without exposure marks.
  That affects only voters who change devices, but the threat model did not list this omission.
- A malicious standby learns a cluster's ID early. Its own opening could then count as an honest leader's takeover.

## Not covered

The exposure figures, the deadline, the bounds on delay, the other trusted parties, the other limits, earlier releases, the page and the README's figures.
No attack used real processes or more than nine servers. Nobody else has reviewed these fixes.
