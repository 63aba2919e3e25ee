# Failures that took 10,000 seeds to find

A run of 10,000 seeds at 1dc5281 found the 18 failures below, among others. Any change to the product
changes a seed's schedule, so a pass on a later commit proves little. Each seed was therefore
diagnosed at 1dc5281 and run again there with only the corrections applied. All 18 then pass.

| Failure | Seeds | Cause |
| --- | --- | --- |
| P8: an answer before catching up | 636, 2556, 4260, 4296, 4634, 9888 | Product |
| No result on every server | 285, 1294, 1729, 3109, 4655, 6399, 6872, 7370, 9123 | Harness (76c17fd) |
| `VerificationError` | 4031, 5813, 7074 | Harness (056f0eb) |

## An answer before catching up

A busy gateway holds casts during an outage, even before it has rejoined. The handler of a `Hello`
checked `is_ready`, but the listener for committed entries did not, so a fetched subtotal sent its
receipts to held casts. Those receipts were valid, but P8 has no exception, and the same path could
refuse a code after an old amendment. The gateway now redirects such a cast. Keeping it queued would
need a second receipt look-up at admission, to save one reconnection in a rare case.

## The harness

In all nine seeds without a result, one honest server had exited with `SupersededError` and nothing
restarted it. Of two processes with one identity, the one that rejoins last wins, and that need not
be the one that started last. The harness stopped the winner. An operator can do the same, and must
then start the server by hand, since the service does not restart after that exit status.

The three `VerificationError`s came from the harness's own reading of the election key, from a
follower that held a malicious leader's unverified checkpoint. Neither correction changed a check.

## An outage that begins at the opening

A server without a stored live time reports no downtime, since its disk may be new. It first stored
one at the tick after the opening, so an outage that began before that tick did not pause the grace.
It now stores the time during key generation too, and at the first entry that it commits as a member
if no tick came earlier. Removing either rule fails four of the test's eight cases. A first version
deferred the reports until the opening. No test needed that, and it was deleted.

## The second run

Another run of 10,000 seeds, at 58f46a4, had two failures. Both pass there with only these corrections.

**Seed 2213** crashed the simulated adversary. An equivocating leader packed a server index that
another malicious server had forged. The product's two callers of `pack_signatures` verify each
signature, and so its index, first. The adversary now ignores an unknown index.

**Seed 9227** reported P6, since a server had no counts. The result was committed at 115 s. A
malicious leader then forked the ledger after the close, and two servers restarted with `ForkError` to
leave the losing branch. The check waited for all results, then for the last device, and read the
counts only afterwards, when those two servers were not ready. P6 promises equal results, P7 permits
the delay, and P8 forbids a server that is not ready to answer, so the check demanded too much.

The check now records every server's result before and after the wait for the devices, and all must be
equal and exact. Only a run that can fork gets time for the second reading. This is stricter in one
way: a result that changed between the two readings went unnoticed before. The limit that remains is
that a malicious leader can restart honest servers after the result too.

## The third run

Two of 10,000 seeds failed at f37f356. We first blamed a lack of companions for both, which was right only for 5892.

### Seed 8533: a penalty that never ended

No voter was exposed before 647 s, and the uncounted one had by then shared three rosters with one invalid dealer. Invented clusters had
reported both. The lobby had two faults, and the seed passes at f37f356 with either correction alone.

| Fault | Correction | Voter counted after |
| --- | --- | --- |
| Seating restarted the 120 s penalty of every voter with an old report. The honest voter's therefore ended with the dealer's, each time. | Only a new report restarts it. | 627 s |
| A lobby kept a ticket whose presence proof a later failure had invalidated, and took the new proof for a refresh. No coordinator reserved that voter, and the next root refused the ticket and so forgot its wait. | Such a ticket is dropped. | 207 s |

With both it is also 207 s. Each has a test in `test_replayed_joins.py` that failed before. A root that moves while the voter is seated
still restarts the penalty, but that does not repeat in step with the dealer.

### Seed 5892: too few companions

Crashes interrupted four rosters, and every server restarted later. Only 11, 9, 7 and 8 members had dealt, too few to dissolve, and no
server had the rosters any more. So 35 voters were exposed by their own count, and the ledger marked 20 more who were reserved.

Those 55 needed 220 companions, and about 125 were available before their casts timed out. No order of seating could have served them all.
The harness permits `too_few_voters` in exactly that case, and then requires a receipt for the next cast. But these waits included an
outage, so they ended as `no_receipt`, as the design demands.

**The check was corrected.** It accepts `no_receipt` under the same count of companions, and only if the ledger has an outage within that cast,
and each cluster in which the voter dealt had ended without counting it. With only that change, the seed passes at f37f356.

| Change to the product | Why it was not made |
| --- | --- |
| Do not mark a reserved voter who never dealt | Nothing proves that, since a second device may have dealt. The mark supports the threat model's claim about second devices. The other 35 still needed 140. |
| Seat no spare companions | Rosters had about 18 for 4 exposed voters, where 16 suffice. That saves a ninth, and each dropout would remove an exposed member. |
| Let a member without the roster sign `Dissolve` | By reading, it would have dissolved the two clusters that had reservations. It changes both devices and needs a review of the dissolve proof. |

Invalid dealers dissolved four of the later rosters. That used up no companions, who were all seated again.
