# K263: an invalid dealer dissolves the only roster that fits into a short grace

- **Found by** a model, in seed 5100020 with `--large-election` at e7a1833, which lost ten voters. Seed 730059 of [K43](k43-attack-seeds.md) was similar. In 5020511 with `--large-election` at 6893601, two dealers dissolved two rosters in turn, and the third came too late for most of their members.
- **Cause.** Late arrivals held the root until 11 s of a 30 s grace were left. The roster waited 10 s for a dropout, and only its proposal revealed two invalid dealers. The dissolve came after the grace.
  It needs no malicious server. The default grace leaves the time for a second roster, unless the tenth voter arrives as late.
- **Failed attempt.** We limited the wait for a late member to a quarter of the remaining grace, without the minimum of 10 s. The test below then passed.
  But a member who was offline for 5 s in that roster was lost, which is [K3](k3-slow-device.md). We did not trade an ordinary fault for this attack.
- **Open.** A member sees its shares only in the proposal, and a cluster has only one. Checking shares before the set is chosen needs a further round of the protocol.
- **Test.** `test_invalid_dealer_and_a_dropout_in_a_late_roster_strand_nobody` in `tests/simulation/test_short_grace.py` is expected to fail with a grace of 30 s. It passes without the dealer, or with 300 s.
