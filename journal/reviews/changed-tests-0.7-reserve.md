# Tests changed for the constant reserve

No set [takes the reserve](../decisions/constant-reserve.md) during voting any more. A test that needs a set then lets further members deposit exclusively:
`replace_reserve` in the simulation, `open_whole_set` on a scripted ledger, and `cast_until_counted` on real processes. Where a recovery follows, they deposit after the snapshot, so the recovered state is as before.

## The same faults and assertions

| Tests | Change |
| --- | --- |
| `simulation/test_dropped_sets.py` | `replace_reserve` opens the set. The test of K310's limit counts the outcomes of its own devices, without the twelve that the recovery dropped. |
| `simulation/test_excuses.py` | `replace_reserve`. Two tests expect those twelve as `dropped`, besides their earlier outcomes. |
| `simulation/test_recovery_with_trustees.py` | `replace_reserve`. The result has those twelve too. |
| `simulation/test_awaited_trustees.py` | Ten more members deposit, so that a set opens. |
| `simulation/test_fallback_requests.py` | The reserve of K294's and K610's tests ends because the trustees delete it, so its members are not among the counted. Servers sign from twelve deposits on, not from ten. |
| `ledger/test_set_restoration.py`, `test_restoration_reserve.py`, `test_deposit_exclusions.py`, `fuzz/deposit_targets.py` | `open_whole_set`. |
| `ledger/test_deposit_rules.py` | The test of unlocking runs under manifest version 4. |
| `ledger/test_deposit_state_machine.py` | It runs under both versions. It no longer compares the deleted `reserve_size`; the model still checks each set's members. |
| `audit/test_sets.py` | The set opens after the grace. The tests that need uncounted deposits beside it use a restored set. |
| `trustee/test_lying_servers.py` | The scripted servers record twelve more deposits for each set, and void them afterwards. |
| `end_to_end/test_mirror.py`, `test_rollback.py`, `test_ledger_faults.py` | `cast_until_counted` adds 21 members, who are in the expected results. The mirror must hold at least the test's own ballots before the fault, since some of the 21 are counted too. |
| `end_to_end/test_rollback.py` | The recovered ledger now has a reserve, so the trustees return without their disks before the close. |
| `client/test_commands.py` | Twelve more members deposit after the ten. |
| `independent/selection_checks.py` | It has the new rule, and reports any statement. |
| `independent/test_independent_check.py` | It reads the logs as bytes: the pattern also matches the binary `tally.log`, which came first on tmpfs. |

## Replaced or deleted

| Test | Reason |
| --- | --- |
| `test_the_reserve_is_unlocked_only_if_a_thousand_voters_are_expected` | Replaced by K704's test, with both windows. |
| `simulation/test_reserve_hysteresis.py` | Five tests of the deleted hysteresis and draw. Each patched the reserve's size. |
| `test_exclusive_deposits_of_a_long_queue_are_recorded_at_their_admission`, `test_congested_gateway_holds_only_its_share_of_departed_fallbacks` | Internals of the deleted draw and share. K469's three cases that count the members are unchanged. |
| `test_ten_uncounted_deposits_have_no_permitted_cause` | Stricter: nine uncounted deposits beside one ballot fail (K713). |
