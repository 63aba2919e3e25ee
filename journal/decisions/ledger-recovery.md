# Elections, rejoin and catch-up

## Problem

Raft trusts its disk, and ours may be old or empty. Its randomized timeouts also suit 5 servers, not
200: with a spread of 1 s, about nine servers time out within one 45 ms message delay.

## Decisions

The alternatives here were rejected by reasoning, not built.

- **A term belongs to server `term mod n`**, as Paxos ballots do. This departs from Raft and from
  the design. No term has split votes or two leaders, and no `voted_for` is stored to be forgotten.
- **Timeouts are ranked, with logarithmic spacing.** A linear 0.2 s step would take 20 s if the
  first 99 servers were dead.
- **The first start is a cold start**, and `init` only marks the empty log as data. If `init`
  granted membership, a disk rolled back to just after it could vote with an empty log.
- **A cold start is an election with another quorum rule**, and no second protocol. With every
  server present it accepts empty disks on exactly half of an even cluster, where the design says
  "a minority": the other half still intersects every majority.
- **Failure detection ignores the process's own stalls.** Otherwise a starved process runs its
  timers before it reads its sockets, and suspects everyone.
- **Replay and catch-up reuse stored verdicts**, bound by a stored checkpoint every 1,024 entries.
  Judging 160,000 entries again takes 24 to 27 s instead of 5 (state-machine.md).
- **Followers do not verify announced checkpoints' signatures**, only the root. It would cost each
  server 6.5 ms a round, 13% of its core, against a fault that is outside the model.

## Measurements

200 simulated servers, virtual seconds until the first new checkpoint, five seeds, before `9ac6530`:

| Fault | Seconds | Candidates that asked for votes |
| --- | --- | --- |
| Leader's region lost | 1.46 to 1.54 | 1 |
| Leader and 98 others lost | 2.02 to 2.74 | 1 |
| All restarted | 0.34 to 1.54 | 1 |
| 120 restarted, 80 running | 3.78 to 3.92 | 1 |
| All stopped, 150 restarted | 11.16 | 1 to 3 |

200 real processes (`python -m benchmarks.ledger_fan_out --lose-region`): the longest time between
two commits on any survivor was 1.75, 1.63 and 1.60 s.

`python -m benchmarks.ledger_catch_up`: 5 processes on a busy machine, 160,013 entries, 123.5 MB,
the election's state machine, a warm page cache:

| Until live | Seconds |
| --- | --- |
| Cold start, with replay | 11.6, 9.5, 9.0 |
| Wiped server, a peer in its region | 11.2, 15.6, 16.4 |
| Wiped server, none in its region | 15.6, 14.0, 19.2 |

## What failed

A candidate gave up its pre-vote for any better candidate. When no quorum existed, the best one
retried forever, so the others never finished a pre-vote and could not say what blocked them. A
candidate that could send but not receive could block a cold start in the same way. A campaign that
starts after 3 s of deferral now runs to its end.

We planted eleven bugs in a copy. Two survived every test (no veto in a cold start; counting the
vote of a superseded incarnation), and now have tests. The 48 random seeds caught only three of the
eleven: rules that need a precise sequence of faults rest on the named tests. 5,000 further seeds
found nothing, 2,000 of them at `9ac6530`.
