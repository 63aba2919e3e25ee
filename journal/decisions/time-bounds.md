# Both bounds of the time

## Problem

[Ticks](ticks.md) left three wrong answers, each with a strict expected failure. With one server of five down and two slow clocks, a certified outage ended up to 60 s early, and so could the certified
end of the grace ([K218](../bugs/k218-slow-witnesses.md)). With two fast clocks, those servers reported a time two hours ahead ([K226](../bugs/k226-rebooted-fast-clocks.md)). A malicious leader could lengthen the grace of some
servers, and keep that off the certificate ([K29](../bugs/k29-false-pauses.md)).

All three published one number where the servers knew only a range. If at most `m` clocks are wrong, any `m + 1` include a right one. So the true time is at least the `m + 1`-th highest reading,
and at most the `m + 1`-th lowest. Ticks used only the first bound, and the reported time filled the unread clocks with the server's own.

## What is impossible

- **The exact time.** Four restarted servers read `T`, `T`, `T + e` and `T + e`, and the fifth is down. Either pair may be the wrong minority, and every message is the same in both cases.
  No rule can therefore list an outage that both covers the true one and has no live time. The certificate lists the cover, and says that it may have been shorter.
- **A grace that no leader can lengthen.** A leader of eight omits four servers from their own live lists. They see exactly what they see when the other four are down, and then their voters need the pause.
  The former expected failure demanded no pause in the first case, and `test_outage_under_the_leader_of_a_bare_quorum_pauses_the_grace` demands one in the second. Asking the peers does not help:
  a leader that omits three, and withholds its own statement, leaves four live signers, who are no majority. So the certificate bounds the end instead.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| Date ticks by the upper bound | Exact for slow clocks. Fast ones then put ticks in the future, which hide later outages. |
| State nothing while the bounds differ | Covers each outage, but certifies hours of live time as down for a difference of 5 s. |
| **State an interval if a live period reaches it under both bounds** | A period from `a` to `b` gives the intervals from `a + upper` to `b + lower`. An outage grows by the difference only. It replaces the queue of unconfirmed seconds. |
| **An uncertain tick for the rest** | It marks the outage, also one that no certain tick follows. It needs `f + 1` statements: with `2f + 1`, `f` servers that still know the time would block it in a bare quorum. |
| Take the pause from the upper bound | Two fast clocks then delay the result by up to an hour. A leader can still keep early statements. |
| Admit only within the ledger's pause | Closes K29, but after a real outage a withheld tick then turns timely voters away. |
| A time in `grace_ended`'s statements | A leader can keep those too. |
| **`grace_end_bounded`, stated after `grace_ended` commits** | Nothing is admitted after that commit, so one honest signer proves the bound, for slow clocks and a malicious leader alike. The close does not wait for it. Without it, the latest end is "unknown". |
| **Run on the lower bound while the time is unknown** | All servers agree, and none refuses a timely voter. Slow clocks that no tick exposes now delay the opening on the right servers too; that time is an outage. |

## What failed on the way

- A leader that knew the time listed no draft for its peers' uncertain ticks, so they were lost with 2 s intervals. It now collects an uncertain tick for each of its certain ones.
- The first scripted K29 attack kept the ticks for 19 s and hid only 3 s, since followers submit overdue ticks after 15 s. It now starts 6 s before the end.
- Of 72 random histories, one had no upper bound, since the servers' bounds differed when the grace ended. In the other 71, the last admission was between the two ends. In 7 it was 6 to 46 s after the lower one, which was all that the certificate had.

## Cost and limits

One entry with `f + 1` signatures for each election, and one more for each 30 s while the time is unknown. Neither was timed.

- The upper bound includes the 60 s in which the close waits for an extension after an outage, and the whole error of fast clocks.
- Servers date only their last 32 intervals again. Older ones stay uncertain.
- A forward step [invalidates earlier readings](suspended-machines.md).
- K198 holds as written: the end is final, and still needs a majority of all clocks. K38 holds too, but a restarted server uses its own clock only until it has a lower bound.

## Tests

`tests/node/test_clock_bounds.py` draws clock errors, stopped servers and restarts, and compares the bounds, the outages and the grace with sampled liveness.

| Changed test | Now |
| --- | --- |
| `check_outages` in `test_ticks.py` | No allowance for clock errors: every true outage is covered. "No false outage" applies to the intervals without any tick, since the rest is certified as uncertain. The time monitor and the independent check distinguish them too. |
| K218's two expected failures | Pass. The two variants that allowed the clocks' error are deleted. |
| K226's expected failure | Passes with the same assertion, and also requires the stated uncertainty. |
| K29's `test_leader_cannot_move_the_certified_end…` | Impossible, as above. With the same omission, the end moves by at most the time without a live quorum, and the last admission is within the bounds. A second test keeps the early statements. |
