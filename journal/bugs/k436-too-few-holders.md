# K436, K531: malicious servers of a bare quorum let the grace run without serving

**Both are fixed.** Seeds 42000083 (bounded ballot) and [44001181](k530-last-seeds.md) of `attacks` found them. Connected, timely members were told that voting had closed.

**Cause.** The grace counts the ledger's live time, for which a malicious server only has to acknowledge heartbeats. Three further steps of a cast needed that server too.

| Step | It needed | Now |
| --- | --- | --- |
| A Welcome after the closing time (K531) | GraceStarted, and so a majority's statements | After 5 s of the grace, the gateway sends the Welcome without that entry. Only a device that began late needs it, and that one asks another gateway. |
| The same Welcome (K531) | A read barrier, and so `Q` replies | After a failed barrier, a voter with the current key gets the Welcome without that entry. It cannot cause a refusal. |
| A deposit (K436) | `min(5, majority)` holders, in two regions | After 2 s, `Q - f` holders suffice, and one region if at most `f` servers are live in the others. |

**The rule:** besides the commit, nothing that a timely member needs depends on more than the `Q - f` honest servers of a quorum. No ledger rule, frame or count of the grace changed.

| Option | Assessment |
| --- | --- |
| **Serve without the `f` servers** | It leaves them nothing to withhold, and gives them no way to move the deadline. |
| Omit GraceStarted at once | Built first. After an outage across the closing time, 15 of 72 ballots then preceded that entry, and were missing from `grace_ballot_count`. An existing test caught that. |
| Count the grace only from GraceStarted | Not built. It covers one of the three steps. Gateways would admit timely devices for longer than `grace_s`, or refuse them all at the closing time. |
| Pause the grace unless enough holders attest probes | Not built. A malicious holder attests the probes and still withholds the deposits. In seed 44001181 it did attest other deposits. |
| Pause when a gateway's uploads time out | Not built. The seed had three such gateways of nine, so a minority's reports would have to move the deadline. |

**Cost.** With the default `f`, the holder count falls only with 6, 8 or 9 servers, and by one. The ledger has always accepted such entries, and the attesters are as many as before. The other servers copy the deposit as usual.
A set's evidence still waits for all its holders, which delays the receipt but loses no ballot. If GraceStarted is over 5 s late, `grace_ballot_count` omits the clusters that precede it.

**Measured** in the directed test with eight servers, of which three are down and one withholds. The member began before the closing time, and reaches a server 4 s after it.

| Withheld | The proof, in seconds after the closing time |
| --- | --- |
| Statements | 6.3 |
| Barrier replies | 6.6 |
| Attestations | 6.8 |
| All three | 10.2 |

So such a server can still cost a member who casts in the last 4 s of the grace, as the [threat model](../../docs/threat-model.md) states.

**Tests.** `tests/simulation/test_withholding_quorum.py` withholds each kind of message for the whole grace, and checks that a late member stays uncounted. On 614ceea9, each case that withholds a message fails.
`tests/node/test_upload.py` has the bounds on holders and regions, and `test_begin_time.py` and `status-tracker.test.ts` the devices' rule.
