# K38: clock steps, wrong clocks after a restart, and old disks

Known from the simulation and from models' reviews.

- **A majority's step took up to `4n` s to count.** A server now reads all clocks every 20 s once its own clock or `f + 1` others have stepped, so a step counts in about 80 s at any size.
  A faster turn was rejected: four readings protect the close from a brief error. Test: `test_step_of_all_clocks_counts_within_four_fast_turns`.
- **An old disk overstated its downtime.** Fixed with [K98](k98-false-outages.md).
- **A restarted server keeps its wrong clock until it has read half of all clocks.** It now stores and reports no time until it has read the live servers' clocks, or after 3 s those of `Q - f`.
  The rest has no fix: fewer than half of the clocks may all be wrong, and [trusting them](tenth-review.md) let one server set the time. It lasts one round trip if the peers answer.

**Cost.** With 200 servers, ten polls a second instead of one, for 80 s. A majority's clocks that are wrong for 60 s can now close the election; with 200 servers that took 600 s.
