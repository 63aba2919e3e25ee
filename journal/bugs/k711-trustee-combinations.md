# K711: with 15 trustees and a backlog, idle servers saturated

**Fixed.** A model tester found it on real processes.

**How it showed.** 12,000 deposits were pending, and eight of 15 trustees had checked parts of them. Each idle server used about 90% of a core, and proved no deposit.

**Cause.** Five times a second, each server ranked all 5,005 combinations of nine trustees against every pattern of checks.

**Fix.** A further trustee never raises a combination's rank, so `ledger/trustee_choice.py` searches depth first, and skips what cannot win. Its choice is the same, also among ties, since the ledger replays an abandonment with it.
A server now chooses only when its ledger has changed.

| Trustees with checks | Patterns | One choice |
| --- | --- | --- |
| 8 | 54 | 0.3 ms |
| 12 | 142 | 5 ms |
| 15, each with a random 70 to 100% of the deposits | 243 | 64 ms |

The tester measured about 2.4 ms for each pattern before.

**Tests.** `tests/ledger/test_trustee_choice.py` compares the choice with the exhaustive search, and counts its calls. `test_idle_servers_do_not_choose_trustees_again` is in `tests/simulation/test_open_set_limit.py`.

**Rerun.** With 12,000 yes/no deposits instead of reference ones, idle servers used 1 to 2% of a core, and each proof took at most 2.3 s. That ballot was not run on 0.6.0, and may leave fewer patterns.

**Cost.** None.
