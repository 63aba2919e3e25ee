# Forks and deliberate recovery

## Problem

Receipts need only a majority, and two majorities may share only a malicious server. An equivocating
leader therefore obtains two valid checkpoints. In 0.2.0 the servers of one branch then exited as
corrupt and needed empty disks, too many for a cold start. Separately, losing 3 of 8 servers and
restarting a fourth made the result unobtainable. A recovery from that can also omit committed entries.

## Options

The rejected ones were not built.

| Option | Verdict |
| --- | --- |
| Quorums of `(n + f) / 2 + 1` | No forks, but a bare majority could no longer issue receipts. |
| Undo commits in the process | Every service would need an undo path that almost never runs. |
| Follow any elected leader | A malicious one could erase the whole ledger. |
| Erase the losing log | A withheld third checkpoint could then erase the other side too. |
| Highest checkpoint wins; losers discard checkpoints, keep entries, and restart | Chosen. It costs nothing without a fork, but needs a supervisor. |

A recovery is a third kind of election, not a second protocol, and its omissions are resolved as a
fork. Consent is stored in the data directory while the server is stopped, so no network interface
can start one. The closing quorum then falls to a majority; otherwise 5 of 8 would have no result.

The latest verified checkpoint is now stored every 4 s. Before, a restart left up to 1,024 committed
entries open to replacement by any leader.

## What failed

- The winning checkpoint was first held only in memory. Restarted losers followed a leader of their
  old branch and committed it again: 74 s for 5 servers, and no end within 120 s for 9. It is now stored.
- Uncommitted logs can block as well. If they are longer than the committed branch, they win every
  election and never get a majority. A log that contradicts a checkpoint now reports term 0.
