# Mail

**Problem.** A first-time officer of 0.5.0 had to write a mail program. It must skip nobody after a crash, send no withdrawn code, keep
codes out of logs, and send 1,000 messages a second in memory that does not grow with the roll.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Resuming | A SQLite row for each reply, durable before that connection's next message. A pass over the codes files sends what has no row, so deferrals, crashes and added members are one case. | A stored queue holds codes or goes stale after an amendment. A file offset cannot express deferrals or replies out of order. |
| A row's key | The voter index and the nonce of the granting amendment, which a restoration keeps | A hash of the code derives from a secret for no gain. A member ID would hide a reissued code. |
| A second reminder | An explicit `--round` | Starting one when the last is complete mails everyone twice after a crash in the final step. |
| Withdrawn codes | Each message is checked against amendments that are at most 1 s old, after every wait | One check at the start is hours old at 10 messages a second. Holding the officer's lock would block revocations for as long. |
| Notice of a recovery | All non-voters, in conditional words | The ledger cannot name the ballots that it lost. A snapshot of voters on the officer's computer misses the latest ones, which are those that a recovery drops. Exposed members also need first-time voters beside them. |
| Rejections | Tried again by the next run; 50 new ones in a row stop the command | A final rejection turns a quota or a relay error into letters for the whole roll. |
| Reply texts | Kept for `MAIL` and `RCPT`; only the numbers for `DATA` | A content filter may quote the link. |
| Format | Plain text; the subject takes no member's value; `To` has no display name | HTML needs escaping and a second text in each language. |
| Domains | The `idna` package | The standard codec maps `ß` to `ss`, and would send a code to another domain. |

Memory still grows by one byte for each member (who has voted), and with the amendments.

## Speed

All runs are of `benchmarks/mail_throughput.py`, with STARTTLS and fsync, on three cores of a shared Intel Xeon that also ran aiosmtpd and three tally servers.
The load of other jobs varied from 7 to 41, so the rows compare only roughly.

| Version | Connections | Members | Messages/s | CPU of the command for each |
| --- | --- | --- | --- | --- |
| First, at a load of 35 | 4 | 10,000 | 381, 427 | 1.5 ms |
| Counting and letters in one pass | 4 | 10,000 | 546, 629 | 1.3 to 1.5 ms |
| The same | 16; 64 | 20,000 | 841; 726 | 1.1; 1.5 ms |
| uvloop and one TLS context | 4; 16 | 20,000 | 690; 948 | 1.1; 0.94 ms |
| The same | 32 | 20,000 | 872, 967, 987 | 0.91 to 1.0 ms |
| The same | 32 | 100,000 | 989 | 0.91 ms |
| The same, later, at a load of 3 to 6 | 32 | 20,000 | 775, 782, 863 | 1.05 to 1.15 ms |
| One fsync for the replies of 2 ms; run at the same time as the row above, on other cores | 32 | 20,000 | 855, 882, 936 | 0.98 to 1.08 ms |

Then, alternately on two cores at a load of 37, with 32 connections and 20,000 members:

| Version | Messages/s | CPU of the command for each | CPU of aiosmtpd and the check for each |
| --- | --- | --- | --- |
| As in the last row | 740, 624, 758 | 1.10, 1.11, 1.07 ms | 0.94, 0.94, 0.98 ms |
| One fsync for a third of the connections, one timer for a message, three checks of a row instead of four, cached dates and paragraphs | 900, 662, 810 | 0.82, 0.84, 0.99 ms | 0.86, 0.85, 0.96 ms |

Those changes were not timed separately. Before them, the profile had 11% in the commit, 15% in the row's checks, 10% in composing and 3% in the library's timers.
Running aiosmtpd on uvloop gained nothing that exceeded the noise (826 against 743, and 780 against 810).

Those runs missed the target of 1,000 a second. aiosmtpd alone allows 1,040 to 1,180 there, so a second process of the command could gain little. Neither process filled its core:
the fsync blocked the event loop, and was 9% of the last profile.

Peak memory was 71 MiB for 20,000 members and 73 MiB for 100,000. With a TLS context for each of 64 connections it was 141 MiB.

The limit is the four round trips of a message. A bare loop that sent one constant message over four connections reached 1,011 a second with aiosmtplib, 1,019 on
uvloop, and 796 with `smtplib` in threads. aiosmtpd itself spent 0.84 ms on each, which allows about 1,200 a second.

### Commits in a thread

A thread now commits through a second SQLite connection, and a lock file replaces the exclusive mode. A connection still waits for its reply's commit, so a crash
repeats no more than before. Each version alternated with the blocking one, with 32 connections on three cores of an AMD EPYC at a load of 20 to 110. The slow disk is a
preloaded library that adds 5 ms to each fsync.

| Version | Members | Messages/s (blocking) | With the slow disk (blocking) | CPU for each, ms (blocking) |
| --- | --- | --- | --- | --- |
| A commit as soon as the last one ends | 20,000 | 1,232, 1,333, 1,262, 1,182 (1,443, 1,418, 1,273, 1,311) | Not run | 0.75 to 0.82 (0.58 to 0.64) |
| It waits for a third of the connections | 10,000 | 1,071, 1,310, 1,017 (1,174, 1,198, 1,167) | 942, 931, 914 (825, 889, 808) | 0.65 to 0.84 (0.61 to 0.72) |
| **And has one statement for all rows** | 10,000 | 1,282, 1,279, 1,295 (1,409, 1,290, 1,263) | 1,072, 1,091, 1,036 (789, 881, 845) | 0.66 to 0.75 (0.58 to 0.74) |

**Wrong guess.** On this machine's disk the thread gains nothing, and the blocking version met the target too: the limit there is the command's CPU. A thread with a
statement for each row was even slower, probably because each statement hands over the GIL. The last version costs about 0.05 ms more, and is kept for its 27% on the slow disk.

At a load of 14 to 17, one run each gave 1,535 a second in 71 MiB for 20,000 members, and 1,636 in 74 MiB for 200,000.

## What failed

- On uvloop the command ignored SIGTERM, which the test of a killed command found. The first guess, handlers left by an earlier loop, was wrong.
  Adding the handlers inside the running loop fixed it.
- A connection took a row before it connected, so a server with a connection limit deferred one member for each refused connection in every pass.

Not tested: any SMTP server but aiosmtpd, and a power loss.
