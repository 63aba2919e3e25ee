# An independent check that stays in the repository

The [check of 0.2.0](../reviews/independent-check.md) could not be repeated, because its harness was not kept.
`tests/independent` was written by a model that wrote none of the product. It is no expert audit.

```sh
python -m tests.independent.run --output DIRECTORY   # 19 scenarios: 3 min 41 s on 16 cores
```

## Method

Production servers run as processes on the loopback interface, with a transport subclass for
partitions and malicious behavior. Production clients cast 12 ballots a second among three options,
half on an open connection. 3% vanish, 2% use a second device, and each "vote again" is obeyed with a
new choice. The harness records every frame's kind and every result, and polls every server's API.

The checks import no product code. They decode the ledger, rebuild Merkle roots and verify signatures
themselves. The expected tally is the sum of the choices whose commitment digests the ledger lists,
so it is exact with dropouts and repeated casts. Those digests are the client's own statement.

| Promise | Check |
| --- | --- |
| P1 | A majority signed each receipt; its root is a prefix of the final ledger; the saved choice is counted; after SIGKILL of all servers, a majority of databases holds the entry |
| P2, in part | No join before the cast; at most two sums for a cast; never both a release and a dissolve |
| P3 | Disjoint subtotals of at least 10 ballots, each with `f + 1` attesters |
| P4 | An answer within 300 s; nobody counted twice; a ballot called "not saved" is not counted |
| P5 | No result before the grace ends; no honest decryption share before both closing certificates |
| P6, P7 | Every result equals the expected tally; all ledgers and checkpoints are prefixes of one; `ruvera verify` accepts the export |
| P8 | A process that answers knows every receipt from before its start |
| Timely voters | Counted, unless exposed or among the last nine; with malicious servers, 90% (our own bar) |
| Deadline | The grace lasts `grace_s` plus outages; no late newcomer; nobody after the grace |
| Amendments | A confirmed one lasts; only the current code counts; a counted ballot stands |
| Recovery, identity | No recovery without operators, and the record shows it; one process of an identity answers |

The scenarios cover killed and paused leaders; old and empty disks; cut and one-way links; forging,
withholding, equivocating and censoring servers, and 4 malicious ones of 17; a duplicate process;
skewed clocks; outages across the close and the grace; two recoveries; and amendments under faults.

Not covered: power loss (SIGKILL keeps the page cache), network latency, overload, browsers, a leader
that completes a fork, and secrecy against cryptanalysis.

**The checks can fail.** With the planted bug `vote_before_rejoin` in real servers,
`restore_old_disk_beside_stale_servers` reported 232 lost receipts, 113 diverging checkpoints or
ledgers and 188 stale answers. With `commit_with_minority` the election never opened. The pytest
scenario also corrupts its own history, and requires each check to object.

## Findings

No run of the product lost a receipt or miscounted.

| Finding | Measured | Outcome |
| --- | --- | --- |
| A partitioned minority that missed an extension told voters "closed", with a valid but superseded `GraceStarted` | 132 timely voters lost | Fixed: a gateway without a live ledger sends no `Welcome`, and a device needs `f + 1` such refusals. Now 0 |
| An isolated server with a slow clock let unmodified clients begin after the close | 4 counted, up to 34 s late | Same fix. Now 0 |
| A follower that sent only ledger messages stopped all voting as the root lobby, with no warning in status | 633 of 690 uncounted | Mitigated: the root lobby rotates. Then 0, 33, 0 and 0 in four runs; the 33 sat in its aborted clusters |
| Malicious servers that corrupt their messages cost voters at the close | 1 of 5: 0 to 2; 4 of 17: 1 to 15, of about 690 | Open; they may delay |
| One-way cuts in a ring of 5 leave every leader 3 two-way links, one short of the closing quorum | All counted, but no result until the network heals; status suggests `ruvera recover` | Open; a delay |

`benchmarks/fault_scenarios.py` passed 52 of 55, with its limits unchanged.

- `hostile-devices` lost 9 honest voters: the quiet period took 20 s of a 26 s grace, and the last
  retry seated only the first 16 who returned. One fix left 1 slow device uncounted, a second none.
- Two scenarios took the reserve's wait for a stall of 18 and 19 s, because it began just before the
  last arrival. The measure now ends every gap but the first at the last arrival.
- After that, `no-majority-6-minutes-partition` told one voter who had waited 270 s to vote again, 20 s
  after the partition healed. The likely cause is that the closing reserve held that voter.

## Wrong guesses in the harness

Four first versions demanded more than is promised, and were corrected.

- A duplicate process need not exit. If the peers keep the original's connections, it never rejoins.
- After a recovery by 5 of 8 servers, those 5 may close. This is a documented departure from the
  design's quorum of 6.
- The ring of one-way cuts now heals after the grace, since a partition may delay the result.
- Three releases in one cast looked like a breach of the exposure bound. A member outside the
  certified set releases too, so the check now compares the voter's position with the certificate.

## Review of the replaced fault tests

Two changes were weaker without need, and both were reverted. A test of voters who wait through an
outage across the close had been deleted with the arrival tokens, though it used none. In
`test_outage_across_close_refuses_only_late_voters`, the late voters had been moved to after the
outage. The old workload failed 8 of 8 cases, so the change hid late ballots like those above.

The new design forces the other relaxations: the opening and closing quorums (5 or 9 servers no longer
open without their largest region), more companions for exposed voters, a shorter reconnection
backoff, and time limits after the close that now depend on `grace_s`.

A [later run and review](../reviews/final-independent-check.md) tightened three of the corrected expectations.
