# K137: companions in the grace's last seconds miss the abort

A model tester found it in the fix for [K85](k85-returning-members.md), and no release had it. Thirty voters cast 4.5 s before the grace ended, and six survivors of a stalled
cluster were lost.

**Cause.** The root announced companions only after 5 s.

**Fix.** In the last 10 s of the grace it announces them at once. We rejected an unconditional abort then, since absent members can still finish their cluster after the grace.

**Test.** `test_companions_in_the_last_seconds_of_the_grace_end_the_wait_for_members`.

**Cost.** The abort still takes a moment, and the root waits for no cluster in the last 2.5 s. By reading, companions who arrive in about the last 3 s are counted alone, unlike in 0.4.0.
A test with 2 s is expected to fail.

**No fix for that window.** We tried an unconditional abort 4 s before the end. That test then passed, and `test_members_who_return_in_the_last_two_seconds_of_the_grace_finish_their_cluster`
failed, in which 16 voters are counted today. Both runs show a stalled cluster and no companions until the last 2 s. An abort, a new join and an opening must all precede the grace's end, so some window remains.
