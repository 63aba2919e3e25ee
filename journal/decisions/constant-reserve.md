# A constant reserve, kept until the grace ends

**Problem.** A set had a limit, so the reserve had to grow with the fallbacks that might come. Every estimate of those lagged (K469, K703, L5), and each got a patch: a random draw in long queues,
a share of the reserve for each backlog, a hysteresis, and a draw for the shortfall. A second estimate decided when the reserve was spare, and was wrong in plain use ([K704](../bugs/k704-unlocked-reserve.md)).

**Decision.** Every set leaves twelve exclusive deposits, until the grace has ended. The last set takes all pending deposits. All five estimates are deleted.
Manifest version 4 replays with its old rule, which only `count_members` and `judge_set_opened` still have.

| Option | Assessment |
| --- | --- |
| Unlock only at full turnout | An addition, a reissue, a withdrawn postal mark or an extension brings further voters. |
| Unlock, and let later members form a new reserve | That was the rule. Fewer than ten cannot. |
| A larger reserve, or one step in advance | It moves the threshold. |
| **Never unlock** | Chosen. The last 12 to 21 exclusive depositors, and the fallbacks beside them, get their receipts after the grace, even at full turnout. |

## When the reserve counts as present

0.6.0 allowed rosters and fallbacks from ten exclusive deposits on, so one void could end the reserve before its margin existed. Provers, attesters, lobbies and gateways now require twelve.
They count only those of unreserved voters: a second device can deposit exclusively for a reserved voter, whose cluster's subtotal then deletes that deposit.

The first twelve need no draw. A device makes no fallback without a reserve proof, so in a rush on an empty reserve every deposit is exclusive, and is recorded at once, also from a queue.

A model's review of the design proposed two more rules. Neither was built; both assessments are by argument.

- **Holders refuse a fallback below twelve.** Its device had a fresh proof, or has dealt. Ten or eleven deposits still count it, and a refusal would lose it. The rule is needed only once a proof can be replayed, and came with [the certificate](device-timer.md).
- **Gateways request up to 50 exclusive deposits until `t` trustees have checked twelve.** Any trustee can void a deposit that `t` others have checked. So three members who give one late trustee invalid shares
  still end the reserve (L25). And while the trustees are offline, 38 more members would wait for them.

**Cost.** A gateway now records a queued cast's exclusive deposit at once, where a long queue deferred it. That concerns only casts that find no reserve or get no proof in time.
Three voids among the twelve now cost every pending fallback, where a reserve for several sets lost only one set's.
`tests/simulation/test_voided_reserve.py` shows that as a strict expected failure. Refusing a void after `t` checks would not help while the trustees are offline, since nobody else can check a share.
