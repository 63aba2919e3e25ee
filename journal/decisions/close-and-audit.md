# Close, decryption and the sampled audit

## Close statements

Statements go to the leader only, every second. Sending them to all servers would be 40,000 messages
at 200 servers, and logging each would cost every server 200 more verifications. The cost of this
choice: a new leader starts its own drain timer, so a leader change can add a whole [drain](drain.md).

The leader drops a statement after 5 s. Without that, clocks that jump forward on three of five
servers at different times of the day would add up to a majority and close the vote. A malicious
leader can still keep old statements.

The same result was on every server 4.35 to 4.38 s after the closing time with 5 real processes, and
4.52 to 4.58 s with 40 (three runs each, no ballots). The minimum drain was 4 s of that. It is
now 6 s, with 4 s of idle time, because a dissolved last cluster needs time to form again. In the
simulation at 200 servers, the result follows `ElectionClosed` by 0.22 s of network time; the CPU
time with 80,000 subtotals is in [state-machine.md](state-machine.md).

## A missing check

The first version published the decryption share as soon as the committed state was closed. I had
assumed that a follower verifies each checkpoint. It matches only the root, so a malicious leader
could have shown servers a log with fewer subtotals and collected shares of a partial sum. The
author of the consensus code pointed this out. `Decryption` now verifies the signatures once.

## What proves a forgery

The ledger binds the draft of the evidence, but not its completion. If any failed verification
counted, one holder with a corrupt disk could make many servers withhold their shares. So a finding
needs the bound draft to be invalid, or valid evidence to contradict the subtotal. The commitment
half of the subtotal is compared with the draft alone, so added votes are caught even if the forger
serves no valid completion. A forger who serves nothing is caught only by `ruvera verify`.

The audit is weaker than the design suggests. About 10 of 200 servers sample a given subtotal, and
the other 190 can still decrypt. To block the result, a finding would have to be sent to all servers
with its evidence. That is not built: it would also let three colluding servers cancel the election.
The finding appears in the status of the servers that made it.

## Pacing

Verifying one cluster of 25 took 19 to 20 ms with 2 options, and 85 to 89 ms with 8. At the peak of
27 subtotals a second, 5% of them cost 2.7% or 12% of a core; at ten times the peak, 27% or more than
the whole core. So the audit is limited to 5% of the time and pauses above twice the peak. One
verification still blocks the event loop for its whole duration.

The backlog is a cursor into the list of subtotals, saved at most every 30 s. A queue would need a
bound, and would drop the samples of exactly the burst that it waits out.
