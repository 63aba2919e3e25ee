# The fixtures of 0.4.0

All were written by the product code of 2123dab. The first open election failed `test_devices_at_every_stage_resume_and_the_upgraded_election_closes`, on 2123dab too.
The generator cast one stage after another, and 0.4.0's longer holds let it abort two stalled clusters meanwhile. Their 40 members were exposed, and the other 40 voters
are too few companions (K1). That election is kept as `stalled-election.tar.xz`. The generator now casts all stages together, so the stalled clusters are open
when the servers stop.
