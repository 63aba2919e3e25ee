# K258: the simulation's step to the closing time missed a server's stored medians

- **Found by** a model, in seed 5001220 at f9d476c, with honest servers. After a partition of 64 s across the close, the grace ended at once, and 40 voters were lost.
- **Cause.** The harness skips the voting period by stepping every clock and every stored reading. It did not step the medians that [K213's fix](k213-stopped-servers-clock.md) keeps for silent servers.
  A partition from that instant made three of six servers return to the previous day, and report their downtime there. This was an error of the harness, in every seed with a fork at the close.
- **Fix.** `step_wall_clocks` steps those values too. The seed then counts every voter.
- **Test.** `test_partition_that_begins_with_the_step_to_the_close_leaves_every_server_the_time` in `tests/simulation/test_world.py` failed before.
- **Cost.** None, since no product code changed. Real servers would do the same only if all clocks stepped within one poll of an even partition.
