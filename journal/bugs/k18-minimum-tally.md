# K18: a tally of one cluster

- **Found by** a model review of the design. We reproduced it in the simulator: ten members vote alike, one server reserves the other twenty just before the close, and the result is 10 to 0.
- **Cause.** The servers decrypt whatever total the ledger has at the close.
- **Considered, not built.** A minimum tally withholds the result of receipted ballots, which the brief says are counted; an honest election with ten ballots has the same subtotals. An automatic
  extension moves the legal deadline, and never ends if nobody else votes. Noise makes the count wrong. Any minimum also fails against that many accomplices or equal votes.
- **No fix within the brief.** Its own minimum, ten ballots in each revealed sum, holds. `test_result_does_not_reveal_the_ballots_of_one_unanimous_cluster` in
  `tests/simulation/test_open_attacks.py` is expected to fail.
- **Cost.** None, since the product is unchanged.
