# Postal votes

**Problem.** Release 0.5.0 could only revoke a postal voter's code, at 8 members a second, and could not add paper ballots. With 12 online
and 6 postal voters and a quorum of 15, its certificate said "No decision". The target was 200,000 marks in two minutes.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a mark is | An amendment with many voters, which is in each one's history like a revocation | A log of its own needs a second sequence, history file, restoration and count in the resumption, and every check of a key would have to read both. A new field of `amended` would change every grant in the device frames. |
| A member who has voted | The ledger rejects the whole batch; the command drops those members, and halves the batch | Skipping them in the verdict saves retries, but the amendments would no longer follow from the entries alone, as the officer's commands assume. |
| Batch size | 1,500, whose JSON fits the 16 KiB of an ordinary request | 4,096 needs the upload path during the voting period. |
| Both online and on paper | `postal count` takes the list of returned envelopes, requires a mark for each, and signs the digest of the amendments that it read | A bound by the number of marks misses a mark that a reissue or a recovery removed, whenever another postal voter did not vote. |
| Under ten paper ballots | The command splits the totals into valid ballots, seals them as a device does, and publishes the opening of their remainders' sum | Typing each ballot invites errors, and the sum is the same. A proof on the totals needs a new range proof. One entry for each ballot adds a half-entered state. |
| 1 to 9 online ballots | Not counted, whatever the paper | The officer, or everybody if the totals are public, would subtract the paper part. |
| 1 to 9 paper ballots alone | Only their number is published | The "sum" would be the paper totals. |
| When the totals are accepted | After the last online subtotal | Their form depends on whether any online ballot is counted. |
| The operators' waiver | An entry that a command signs with the key directory | A flag in the data directory, as for abandoning deposits, needs `Q` restarts, and shows nobody how many have agreed. |

## Measurements

`benchmarks/postal_marks.py`, 200,000 marks, five servers and two trustees on the command's four cores. Other jobs kept the load at 17 to 50.

| Roll | Elapsed | CPU of the command | A reissue afterwards |
| --- | --- | --- | --- |
| 400,000 | 30.6 s, 30.5 s | 24.7 s, 22.9 s | 1.6 s, 1.6 s |
| 2,000,000 | 42.5 s | 33.6 s | 1.7 s |

Nobody voted during these runs, so they have no rejected batch. The target was met, so nothing was profiled.

Of 71 variants of two lists, as spreadsheets and people save them, 63 gave the same members. The other 8 were refused with their cause:
control characters, Markdown fences, and no members.

## Wrong guesses

- Nine ballots were expected to fit any entry. Those of the largest layout have 263 KiB, so the limit of a payload rose from 256 to 272 KiB.
- The first version checked the envelopes only in `postal count`, when they are open and a ballot can no longer be taken out. Hence `postal check`.
- The verifier gave each worker its voters' amendments voter by voter. A batch in two histories would then have been applied again after one voter's reissue, so they are now sorted by sequence.

## Not done

A mark is in no member's chain, so its restoration overrides a reissue that another computer made after the recovery. That disables a code, and the member is told.
Losing 1,500 marks for one reissue would let those members vote twice instead.
