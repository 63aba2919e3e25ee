# Slow disks on an idle ledger

From `67befe51` on, seven slow-disk cases of `tests/node/test_ticks.py` failed: the grace was paused by 5 to 17 s.
The first guesses were round pacing, the append log and the time bounds. All were wrong.

## Cause of the failures

The tests' load consisted of unattested openings, which the leader no longer admits. `52ff557c` attests them.
An independent check confirmed that this restores the original load, and does not ease it. Five servers, with fsyncs of 2.5 s:

| Commit | Committed openings | Pause, leader and one follower slow | Pause, all slow |
| --- | --- | --- | --- |
| `a3841be3`, with load | 314 to 320 | 0 s | 0 s |
| `520405a5`, load dropped | 0 | The test fails | 14 s |
| `4c71bfdc`, with attested load | 316 to 318 | 0 s | 0 s |
| Each of the three, without load | 0 | 7 s | 14 s |

## Still open

The last row is an older bug. A leader with a slow disk steps down if the last batch was certified quickly (`_is_quorum_fast` in `consensus/liveness.py`).
On an idle ledger, that batch predates the slowdown of the followers' disks. The leader steps down needlessly, and the election on slow disks takes 7 to 14 s.
The ledger is down for that time, so the pause is correct, and it only lengthens the grace.

With `_is_quorum_fast` always false, both pauses are 0 s, which confirms the cause. That is no fix, since the only slow server would then remain the leader.
A fix should count only a batch that was certified after the leader's slow write began. It has not been built.
`test_disks_that_become_slow_on_an_idle_ledger_do_not_pause_the_grace` is the expected failure.
