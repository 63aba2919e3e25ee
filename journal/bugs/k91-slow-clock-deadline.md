# K91: one slow clock moved the deadline

A model tester never started one of four servers, and set another's clock back by 150 s. Twelve ballots that were cast 30 s after the grace counted.

**Cause.** Servers admitted voters until `grace_ended` committed. That needs a majority of all clocks, and an unread one counts against it.

**Fix.** Once the grace is over by its median clock, pauses included, a server admits nobody, seats nobody and opens no cluster. It redirects the device instead of refusing it,
because an extension may still commit. `grace_ended` is irreversible, and keeps its quorum.

That alone would lose timely voters who connect in the grace: they need `grace_started`, which was as late. That entry now needs the median and half of all clocks, which still exceed any minority.

**Test.** `tests/simulation/test_deadline.py`.

**Cost.** None on time. In this case the result still waits for the slow clock.
