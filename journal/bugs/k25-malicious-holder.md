# K25: a malicious server delays a recovery

Model reviewers suspected it by reading.

**Fixed in part.** A malicious holder could block a recovery by proving a commit and withholding it. `--discard-unavailable-commits` now ends that wait. Stalls count for each peer, so one certificate after another
gains nothing, and a slow source does not keep a server from asking another. Tests: `test_peer_that_does_not_prove_its_offer_delays_the_recovery_for_a_bounded_time` and `test_slow_source_does_not_prevent_asking_another`.

Three delays remain, none with a loss. A malicious server that a cold start needs can force a recovery by silence, which looks like a crash; only a smaller quorum would help.
A sole holder can give its commit to one server just as the others vote, which then needs an empty disk. A malicious leader can stop after a recovery that omits an empty server, so the operators must consent again.
Each of the three has an expected failure. We built a fix for each of the last two. Both pass that test, and both lose ballots, so neither is in the code.

| Attempt | What it broke |
| --- | --- |
| Fetch nothing until a quorum answers | Three empty servers no longer copied the only log while its holder ran (`test_holder_that_returns_before_the_vote_is_fetched_despite_the_consent_to_discard`). The race also remains: `Q` others can vote while one server fetches. |
| Keep the consent until every server has rejoined | With one of five servers lost for good, a later restore of backups recovered by itself and replaced three commits. |

The halted server holds real commits, perhaps their only honest copy, so truncating them is no fix either. After the leader stops, three members and an empty disk remain. Only a new consent or a smaller quorum can start those.
For the forced recovery, the reachable servers cannot tell the silent one from an honest holder of the only copy of a commit.

**Seed 733024** of `test_malicious_simulation` was the third delay, until [rounds got new fields](../decisions/round-pacing.md#changed-tests). All four honest servers consent, and server 0 is empty. Malicious server 1 claims to have data and no consent,
wins a *cold start* with the votes of 2, 3 and 4, commits their rejoins and censors that of server 0. The seed and its script (`test_repeated_recovery.py`) are expected failures.
A second recovery without that server keeps every commit. Three further fixes were rejected by reasoning, and not built:

| Option | Why not |
| --- | --- |
| Refuse a cold-start vote while `Q` servers are known to consent | It closes only this seed's path. The same leader can claim consent, and omit the empty server from a recovery. |
| Keep the consent only in memory, for this process | A receipt's barrier counts members as servers that cannot recover. A member with consent could confirm a receipt, and vote in the recovery that drops it. |
| Sign only a first round with the rejoin of every consenting server | A malicious server could claim consent, and withhold its vote from each honest candidate. Voters would have to forward signed rejoins to the leader, which is a new protocol step. It is the most promising option. |

**Cost.** A holder that withholds its commit blocks a recovery until `Q` operators pass that option, and for a minute after. The option also gives up the ballots of an honest holder whose transfer stalls for that minute.
