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

## The older bug in the last row

Since [K266](k266-equally-slow-disks.md), a leader with a slow disk steps down only if the last batch was certified within 0.75 s.
On an idle ledger, that batch predated the slowdown of the followers' disks. The leader stepped down needlessly, once, and the election on slow disks took 7 to 14 s.
The ledger was down for that time, so the recorded pause was correct.

| Option | Result |
| --- | --- |
| Count only a batch that was certified after the leader's last fast write (**chosen**) | Both pauses are 0 s. |
| Never count a batch | Both pauses are 0 s, which confirmed the cause. But the only slow server would remain the leader. |
| Treat an overdue batch as slow | Not built. It fails if the slow write begins over 0.75 s before the next batch. |

- **Cost.** If only the leader's disk becomes slow on an idle ledger, it may step down at the next batch instead of before it.
- **Test.** `test_disks_that_become_slow_on_an_idle_ledger_do_not_pause_the_grace`.
