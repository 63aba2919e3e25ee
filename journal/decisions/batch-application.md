# Applying a round as a batch

## Problem

Every server judges and applies both entries of every cluster. Release 0.5.0 took 140 us a cluster in rounds of 140, and deposits had since added
several dictionary look-ups for each voter, in each of the two states. The target was 50 us, with no loss in rounds of one to three entries.

The roofline is a prototype that decodes, hashes, sums, appends to a file, and checks a round's voters with one NumPy gather and a sort. It has
no undo log, deposits, listeners or SQLite. It took 23 us on the design's Xeon, and 30 to 52 us on our shared EPYC.

## Result

CPU microseconds for a cluster of 21, from `python -m benchmarks.entry_cost`, on a whole node with its listeners and storage, but no sessions. "Before" is
the same commit with these changes reverted. The machine had a load of 30 to 80 on 32 threads, and **one build's time varied threefold**.

| Entries in a round | Before | After | Bytecodes, before | After |
| --- | --- | --- | --- | --- |
| 140, in a quieter minute | 83, 91, 95 | 43, 47, 86 | 7,877 | 2,839 |
| 140, beside the prototype at 30 to 52 | 126, 236, 246 | 115, 128, 143 | | |
| 3, 5 ms apart | 786, 843, 853 | 579, 716, 813 | 9,751 | 4,777 |
| 1, 5 ms apart | 1,568, 1,956, 1,974 | 1,432, 1,867, 1,872 | 12,436 | 7,644 |

So the cost has about halved, and is 2.8 times the prototype's, where the target is 2.2 times. Two of three quieter runs were under 50 us.
An idle machine has not confirmed that.

## Changes

Each row adds one, in three runs under load. These builds still copied evidence to a majority, except for the last. Only the first step exceeds the noise.

| Build | us |
| --- | --- |
| Before | 206, 215, 269 |
| One set holds the voters whom deposits concern, so a roster takes one intersection. One `itemgetter` reads its table cells. | 148, 158, 160 |
| Services get a commit's accepted openings and subtotals in one call. | 157, 162, 172 |
| The [snapshot](replay-time.md#ten-million-members) leaves SQLite. | 144, 159, 174 |
| A subtotal's absent voters are found once instead of three times. Reserved deposits are indexed by cluster. Region loads decay once a commit. | 140, 141, 145 |
| Evidence repair takes batches, and has no archives to check. | 129, 135, 143 |

The rules still judge one entry at a time, so there is no second form of any rule. The gateway keeps a call for each entry: it must see the state at exactly that
entry, and its work is an intersection with each roster anyway. A batch ends before any other entry, so a service never learns of an abort before the opening.

`tests/ledger/round_follower.py` takes each ledger of the Hypothesis state machine in random rounds, with discarded suffixes and late commits. Once, the code from before these changes also
judged 159 such ledgers: all 22,865 verdicts and the closing roots were equal. 10,080 were rejections, 2,676 had unreserved voters, and 233 were accepted subtotals.

## What remains

Of 122 us under load: decoding, judging and the first application 43; the second application and freeing the entries 28; storage 20, mostly the compaction into
SQLite; the sum of ciphertexts 9; hashing 8; batch listeners 6. No line of the state machine has over 11% of its time. The leading ones are the decoder and the cache misses of the voter table.

## A second pass, from a profile of 200 servers

At 400,000 ballots a minute with 10,000,000 members, following rounds took 14% of the servers' CPU. That profile also showed work that `entry_cost` lacks: aborts, deposits and snapshots.
**The target of 50 us is still missed:** the benchmark gained 3 to 6%, from 89 us on an idle machine.

Alternating runs varied twofold, so all builds ran at the same time on one core of a busy Xeon. Their differences then repeated within 2%, although all times are about doubled.

| Build; mean us for a cluster | Rounds of 40, roll of 10,000,000, on three cores | Rounds of 140, roll of 2,000,000 |
| --- | --- | --- |
| Before | 180, 152, 184 | 131 |
| Both states share the array of voters | 175, 148, 177 | 128 |
| And fewer calls in the rules, the effects and the Merkle tree | 171, 147, 173 | 127 |
| Not kept: and that array in huge pages | 168, 146, 176 | 126 |
| Not kept: and one state, without the undo log that it would need | 142, 123, 144 | 104 |

The shared array also saves 40 MB, and its copy after each truncation. A further 1% from inlining the leaf hash and the tag check was not worth a second form of them.

| Other change, alone | Before | After | Share of the servers' CPU before |
| --- | --- | --- | --- |
| Endorsers check a dissolve proof, and followers skip it: the verdict on an abort of 21 members | 880 us | 2 us | 0.8% |
| The counts of exclusive deposits change with each deposit: one query | 4.6 us | 0.4 us | 0.7% |
| `Check` is a StrEnum, since an Enum's hash is Python code: a deposit with four checks, including those counts | 34, 34, 28 us | 30, 29, 18 us | 0.5% |
| `hash_fields` copies the state of its domain: four short fields | 1.65 us | 1.32 us | 2.2%, with the hashing |
| A snapshot every 65,536 entries, instead of 32,768. `snapshot_cost` restarts in 2.6 s of CPU. | | Half as many | 2.0% |

Six simulated elections had the same trace checksum before and after, and all builds gave the benchmark's ledger the same closing root.

**What stands in the way.** A cluster takes 84 Python calls, and no function has over 5% of the time. Of 171 us, decoding, judging and the first application take 72, the second application 25,
batch listeners 13, the Merkle tree 13, and storage with its thread and the event loop 48. Even one state would leave about 70 us on the idle machine. So we expected 50 us from entries in columns, but [those gained 1.4%](follower-redesigns.md#entries-in-columns).
The wrappers have no headroom: decompressing the point is 5.0 of the 5.6 us of `VerifyingKey`, and `Decoder.decode` is nearly all msgspec. An endorser's time is nearly all signatures, at 43 us each.

**Two bugs.** The dissolve proof's check was first added to the state machine's `is_admissible` alone. A mirror's workers had their own copy of that function, and so took a forged proof for valid.
A review found it, and one function now serves both. Also, a commit took the next entry from its queue before it called the listeners of the preceding batch. Had one of them appended
during a replay, the speculative state would have lacked that entry. We found that by reading, and know of no run that reached it.

## Not built

We bounded the design's two larger proposals by deleting the work that they would save, in nine alternating runs:

| Ablation | Median (range), us |
| --- | --- |
| None | 127 (106 to 145) |
| No second application: the most that one state with an undo log can gain | 102 (95 to 112) |
| No reads, writes or distinctness checks of voters: the most that NumPy can gain | 108 (82 to 113) |
| Both | 91 (85 to 95) |

- **One state with an undo log.** Services read the committed state between rounds, while verdicts need the speculative one. With one state, every read must skip
  the uncommitted changes, or a gateway could issue a receipt for an entry that is later truncated. That risk buys at most a fifth: 0.2 ms a ballot on 200 servers.
- **NumPy.** At most 15%, less its own cost. Conflicts would need a second path, and a round of two entries would pay its fixed costs.
- **Failure counts in the voter table's low bits.** A read before each write took 5.2 instead of 2.4 us a roster, with 10,000,000 members.
- **Listeners that select their entries before a commit.** A listener of an earlier entry can change what a later one concerns.
- **Entries in columns, with the endorsers' verdicts.** The design estimates under 0.2 ms a ballot more, and followers would stop checking for overlap.

**Wrong guess:** we counted instructions, and expected 38 us from lean per-entry code. Bytecodes fell by 64% and time by under half, because cache misses dominate.
