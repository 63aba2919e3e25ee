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
