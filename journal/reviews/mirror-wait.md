# Review of the wait for mirrors

A language model that wrote none of this code read `mirror_offers.py`, `mirror_transfer.py`, `mirror_slices.py` and their callers, with the changes 1b61c6a5, 6b8db256
and fa073727. This is no expert audit. It then wrote the fix below and the [start-up mode](../decisions/startup-mode.md), which nobody else has reviewed.

## One bug, fixed

**A candidate skipped its own wait.** A voter checks the wait when it is asked, but a candidate relied on the status from the start of its pre-vote. If the network returned
over 15 s after the start, and the first messages were the replies to that pre-vote, they restarted the wait, and the candidate voted anyway. This loses a mirror's commits if the
start needs the candidate and too few other voters know the mirror, as with snapshots of different ages.

The candidate now checks again before it votes. `test_candidate_waits_for_its_mirror_if_the_network_returns_during_its_pre_vote` failed before, with a commit during the wait.
The first draft returned from the loop over the kinds of quorum. That would have kept a member from an ordinary election after a failed one, so it skips only the other kinds.

## Found sound, by reading

| Question | Answer |
| --- | --- |
| Can the wait grant a vote? | No, it only withholds them. `has_restored_log` lets empty servers recover, and needs the key directory's commit in the log. |
| Can a mirror replace a commit? | No. A slice needs a quorum's certificate and a Merkle proof, and one that differs below `committed_size` is only recorded as a contradiction. |
| Can a vote request overtake the reconnection? | No. `record_peer` runs before each handler. |
| Can a malicious peer extend the wait for ever? | Only while under a quorum is heard without it, when the start needs it anyway. |
| Do polls during a long replay use up the 8 s? | They can. But the 15 s, and a recovery's 10 s, begin after the replay. |
| Can a stranger end the wait? | No. It lacks the known tokens, and a new token only lengthens the wait, to 15 s. |
| Does a pause use up the wait? | No. The clock excludes the process's own stalls. |

**One lead, not reproduced.** The table keeps one commit for each history. A stranger with a higher certified commit of the same history that contradicts the server's can
displace a mirror's offer. Its contradiction then leaves no offer until the mirror repeats its own, about a second later. Such a commit exists only after an earlier fork.

## Runs

The model has no time and no mirrors, so it shows only that `safety.py` still holds. The waits rest on the simulations.

| Check | Before the changes (a3841be3) | After them (552fae65) |
| --- | --- | --- |
| `exhaustive`, 12 bounds | 161,607 states, no violation | The same |
| `random`, 20 scenarios of 20 s | 14,574 schedules from seed 910000, no violation | 14,884 from seed 920000, no violation |
| `mutants` | Each stored counterexample still applies, and none is missing | The same |
| Seeds 941000 to 941159 of the replica, malicious and recovery simulations | Not run | All 480 pass |

Seed 733024 still fails. It is [K25's third delay](../bugs/k25-malicious-holder.md), and loses nothing.
