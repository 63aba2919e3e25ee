# K436: the grace runs while too few servers store deposits

**Open.** Seed 42000083 of `attacks` with the bounded ballot found it. Two connected members were told that voting had closed. Neither had a proof or a receipt.

**Cause.** A deposit needs five holders, and the ledger a quorum. In the seed, a partition split seven honest servers into three and four. The two malicious ones reached both sides, kept the ledger live, and stored no deposit.
The grace counts the ledger's live time, so it ran out. The directed test has three of eight servers down, and one that attests nothing. The fault must last for the whole grace, and can hit every member who casts in it.

| Option | Assessment |
| --- | --- |
| Accept fewer holders after a timeout | `f + 1` include an honest one, but a deposit and its evidence would survive fewer lost disks. It changes a ledger rule. |
| A gateway whose uploads time out reports a backlog | That pauses the grace only if a majority reports it, and only for five minutes. The seed had three such gateways. |
| A server is live only if enough holders attest its probes | It removes the cause, but lets `f` servers of a bare quorum stop the grace, and adds messages to every server. |

None was built. Start the missing servers, and extend before the grace ends.

**Test.** `tests/simulation/test_too_few_holders.py` has a strict expected failure. No monitor excuses it, so such seeds keep failing.
