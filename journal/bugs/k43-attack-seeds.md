# K43: attack seeds required no receipt at the close

A model found it in our records: 91 of 3,000 seeds passed with 2,012 timely voters uncounted and no cause.

**Cause.** Only honest seeds called `count_lost_voters`, and any mark of exposure was an excuse.

**Fix.** Every seed gives each lost voter a [proved cause](k45-proved-excuses.md), and fails without one. The option `--strict` is gone.
At bf7642c, 13 of the seeds 80000 to 80079 failed that check. We [fixed three causes](k22-attacked-voters.md), and **added five excuses** that apply only with malicious
servers, which `docs/testing.md` lists. So a pass does not mean that no vote was lost. Of 215 seeds at a9d690d, six pass only by those excuses, with 98 voters, and 510082 fails.

Three of the five use the voter's own frames and clusters. `attacked_grace` and `outage` use samples of the servers' roles, which are the same for all who waited then.
They prove that a malicious server had the opportunity, not what it did. At baf6396, seed 730059 failed: stalled clusters held the root for 18 s of the grace, and an invalid dealer then dissolved the roster.

**Tests.** `test_excuses.py` requires that a malicious server excuses neither another gateway's voter nor an honest root.

**Open.** `test_voters_of_a_gateway_that_withholds_their_tickets_are_counted` is expected to fail, after [one attempt](k22-attacked-voters.md#failed-attempts).

At 3c110ef, 3 of the seeds 1100000 to about 1100230 failed. These and six of seven earlier ones came from [invented reports and absences](k22-attacked-voters.md#invented-clusters), and 930197 was [K195](k195-last-root.md).
With those fixes, 4 of about 900 fresh seeds failed: by [K219](k219-replay-in-a-handover.md), by K195 before the close, and twice with a backlog of marked voters. No excuse was added.

**Cost.** None, since only the checks changed.
