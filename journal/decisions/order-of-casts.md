# Which of two casts is the later one

**Problem.** A member with a pending fallback may vote anew through peers, and that subtotal deletes the deposit. Servers could not tell such a cast from an older one whose device had slept ([K705](../bugs/k705-older-cast-replaces-deposit.md)).

**Invariant.** With honest servers, if a deposit is recorded before a cluster reserves its voter, that cluster counts only a cast that made the deposit or began after it.

## Options

Only the last was built. The others were rejected by reading the code.

| Option | Assessment |
| --- | --- |
| A caveat on every fallback's proof | Nearly every member of a quiet election would read it, and the older choice would still count. |
| No seat for any other device's cast | A member could no longer vote anew. |
| The devices' wall clocks, in the join | One wrong clock reverses the order, and the join's format is in every record. |
| The gateway compares `earlier_wait_ms` with the deposit's time | That timer stops in a sleep and restarts on a resumption. A Hello that waits in a socket makes the cast seem newer. |
| Only the gateway or the device checks | A cast that has dealt before its reservation passes both. |
| A ledger rule for `cluster_opened` | The opening is attested before most members make their own fallbacks, so it would omit them whenever it commits late. |
| **The device orders, and the coordinator enforces after the reservation** | No ledger entry or evidence changes. |

## The order

A gateway states a lower bound on the deposit's age, by its monotonic clock. The device compares it on arrival with an upper bound on the age of the choice: the greater of its wall clock's and its timer's. Every delay therefore favours the deposit, and a clock's offset cancels.
A reloaded cast has no such bound, and neither has one that a gateway has answered without a deposit. The device stores a positive result, and connects again to name that deposit in its Hello.

## The enforcement

Gateways forward a cast's digests with its replies. The coordinator selects the set only after the reservation has committed, so it knows every deposit that precedes it, and a later one has the caveat in its verdict.
A member whose own fallback precedes the reservation stays in the set, because its gateway repeats the deal with that digest.

## Costs and what remains

- A second vote from another device takes one more connection.
- A newer cast is treated as older if it began before the deposit's commit, if its page was reloaded before the first answer, or if its gateway started after it. The deposit then counts, and the member was shown the caveat.
- A malicious gateway or coordinator can name any digest. Preventing that needs the order in the signed join.
- A device that reached no gateway, sleeps with its timer stopped, and has its clock set back by about the sleep's length cannot know its age.
