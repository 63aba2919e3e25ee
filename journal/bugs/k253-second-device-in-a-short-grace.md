# K253: a short grace leaves out a member who waits on a second device

- **Found by** a model, in seed 2000069 at e7a1833, with honest servers. The member cast on two devices. The seated one vanished at the last roster, and the other stayed alone.
- **Cause.** [K95's](k95-barred-coordinator.md) second roster for such a member needs 60 s of the grace.
- **Tried and undone** (3a40c0f). With less time, the roster dissolved after 2.5 s, as long as over 10 s remained and a confirmation quorum had dealt. The seed then counted every voter.
  A model tester showed on real processes that this lost members with [slow storage](k244-slow-device-storage.md), who need two more writes before their next ticket. With writes of 5 s, two of 19 were lost.
  With 8 s, all 11 were, instead of one. A margin from the dealers' response times would miss a slow member who has not dealt yet, so we undid it.
- **Open.** A dissolve for one member risks all the others. K95's dissolve for a barred dealer has the same margin of 10 s, and by reading the same risk.
- **Tests**, in `tests/simulation/test_short_grace.py`. `test_member_whose_seated_device_leaves_is_counted_on_the_waiting_one` passes with a grace of 300 s, and is expected to fail with 30 s.
  `test_second_device_does_not_cost_a_member_with_slow_storage_the_vote` fails with the undone change.
