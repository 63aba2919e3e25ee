# K299: complaints on slow disks

With an fsync of 2 s on every disk, followers suspected an honest leader, and sometimes deposed it. Read barriers then failed for about 17 s.

## Cause

A follower sends its entry to all servers if it has not committed within 8 s. A receiver submits it too, and suspects the leader 7 s later.
On such disks a commit takes about 8 s. The complaint therefore often arrived just after the receiver had committed the entry.
The receiver then waited for a second commit of the same payload, which cannot happen within 7 s.

All five suspicions in seeds 3 and 8 of `test_slow_barrier.py`'s scenario had this form. The first guess, a follower that lagged, was wrong.

## Options

| Option | Result |
| --- | --- |
| Before a suspicion, search the entries that committed in the 8 s before the complaint (**chosen**) | It reads at most 4,096 entries, once in 7 s for each complainer. The duplicate is still submitted. |
| Search them when the complaint arrives | Not built. It would save the duplicate, but every false complaint would read the log. |
| Accept any earlier commit | Not built. A leader could commit an entry while it is rejected, and ignore it from then on. `test_earlier_commit_of_an_entry_does_not_excuse_its_censorship` guards against that. |
| Give the leader 15 s from the complaint | Not built. A censoring leader would last 23 s instead of 15. |

## Still open

While a commit takes over 7 s, a complaint about an entry that the leader never received has the same effect. A malicious follower can send one.
It costs an election of a leader, and no ballot. The second case of `test_complaint_makes_nobody_suspect_a_leader_with_slow_disks` is its expected failure.
