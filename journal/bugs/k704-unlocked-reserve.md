# K704: a set took the reserve during voting, and later members stayed uncounted

**Fixed**, with L16. A model tester found it on real processes, without any fault.

**How it showed.** Every member with a code had voted, and a set took the reserve. A withdrawn postal mark, a reissue or an addition then brought a further voter, who got a proof and stayed uncounted.
On a large roll, a wrong estimate of the turnout left 9 of 21 uncounted.

**Cause.** `f + 1` servers could state that the reserve was spare, by an estimate of who might still vote.

**Fix.** Under manifest version 5 the ledger rejects such statements, and no server makes them. See the [decision](../decisions/constant-reserve.md).

**Tests.** `test_no_statements_unlock_the_reserve_before_the_grace_ends` in `tests/ledger/test_deposit_rules.py`, and
`test_reserve_stays_pending_for_the_last_members_however_many_are_expected` in `tests/simulation/test_deposit_servers.py`.

**Rerun.** The tester's script counts everyone with each of those three triggers.

**Cost.** In a small election with full turnout, the last 12 to 21 members get their receipts after the grace. `set_opened` has no statements.
