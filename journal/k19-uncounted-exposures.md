# K19: sums that escape the exposure bound

**Found by** model reviews and the simulator. In five cases a ballot entered a further sum with too few companions.

| Case | Cause | State | Test |
| --- | --- | --- | --- |
| A new device after two sums | The ledger's count was capped at one. The third sum had 12 companions, not 20. | Fixed: no cap | `test_new_device_after_two_sums_gets_twenty_companions` |
| The page after a replaced code | Each code has its own state. | Fixed: a state inherits the sums of the member's other states | `web/tests/browser/exposure.test.ts` |
| The page after a recovery | A receipt deleted the state, and its count. | Fixed: the count stays, under a hash of the voter index | The same |
| A new device, beyond the coordinator's budget | The ledger ignores the abort. | Open | `test_each_aborted_cluster_of_one_coordinator_exposes_its_voters` |
| A new device after a recovery | The record of the sum is lost. | Open | `test_second_devices_get_companions_after_a_recovery_dropped_their_sum` |

## Costs

- Two invented clusters again make a voter need 20 companions, within the budget. A malicious coordinator could already cause that by stalling two real ones.
- A browser keeps one row for each member who got a receipt in it, which shows their roll indexes. We first keyed the row by the code to hide those. A model tester
  showed that a code that is reissued after a recovery then states no exposure. Who voted is public, so the ballot's secrecy comes first.

## Why the rest is open

- **The budget.** Without it, one server marks a whole small roll, and no set can ever be balanced. An honest coordinator that stopped at its budget would leave a small election without coordinators.
  The fix is the signed roster of version 2's `RosterRecorded`, which needs a new entry version. At 2,000,000 members the budget is 20,000 voters for each coordinator.
- **A recovery.** If every disk that knew the sum is gone, the servers and the new device are in the same state as if the voter had never cast. Treating everyone as exposed leaves no companions.
- **The second sum itself.** Survivors cannot tell a crashed coordinator from one that has their releases. The brief requires that they can vote again, so some sets must overlap an unpublished sum.

A model tester showed the cost of removing the cap on real processes, with honest servers. A member who missed two rosters whose clusters were both aborted
needs 20 companions without ever having dealt, and stayed uncounted beside 15 last voters. 0.4.0 counted that member. This widens K1, and we keep it for secrecy.
