# The officer's statements, the search index and the certificate

## Problem

0.3.0 guessed from word lists. `In good standing = N`, a past `membership_end` and a proxy column gave codes
without a word, and "Onthouding" counted against the motion. `"66.67%"` rejected 16 to 8 beside a printed 66.67%.
A look-up among 2,000,000 members took 7 to 11 s, and nobody could say who voted after the servers stopped.

## Statements instead of word lists

The importer summarizes each column that is no ID, name or address, and needs `--eligible` if one has a value. A
list without such a column needs no statement, so its 0.3.0 commands work unchanged.

The first design joined all conditions on a column with "or". `status!=left` with `status!=dead` then admits
everyone, without a sign. Now a stated value decides first, and bounds are joined with "and". A stated value that no
row has is an error, since a mistyped `!=` would exclude nobody. An empty cell under a bound is an error too: it
means "still a member" in `membership_end`, and the opposite in `paid_until`. 0.3.0's `--skip is_active=0` would
have become a silent no-op, so an unknown kind is refused.

A motion needs the role of each option, except for the one that must be "no". A plurality vote has lost the word
list's check of "Abstain": every option can win unless it is declared, and `manifest create` prints "can win".

A percentage is ambiguous if it is within one unit of its last digit of a small fraction. With denominators up to
10, 55% (5/9) and 37 others would be asked about, so whole percentages are only compared with thirds.

Printed percentages gain decimals until they lie on the true side of the threshold: 1,333,333 of 2,000,000 is
66.66665% under two thirds. Rounding away from the threshold at fixed decimals was rejected: on the status page it
shows 1,000,001 of 2,000,000 as 50.1%, which is 2,000 votes off.

A generator of spreadsheet variants made 124 variants of three member lists and 63 of a decisions report. None
crashed. One was read differently without a message: IDs saved as `101.0` are kept as written. Dates in other
formats are refused until `--date-format` names theirs.

## Search index

`doubtful-rows.md` rejected an index as a second file to keep consistent. This one is disposable: it covers only the
parts, which never change, holds offsets instead of codes, and yields candidates that are read and compared again.
The small amendments file is read each time.

Five runs each, with eight local servers, on a shared 32-core AMD EPYC at a load average of 22. 0.3.0's figures
are from `doubtful-rows.md`.

| Command | 0.3.0 | 2,000,000 members | 500 members |
| --- | --- | --- | --- |
| Look-up by ID | 9.3 s | 0.65 to 0.70 s | 0.68 to 0.79 s |
| By a common name | 7.4 s | 0.60 to 0.91 s | 0.70 to 0.81 s |
| By a rare word, which scans the index | | 0.85 to 1.25 s | 0.50 to 0.69 s |
| `amend reissue` | 5.3 s | 0.76 to 0.90 s | 0.56 to 0.89 s |
| `amend add` | 10.3 s | 0.68 to 0.97 s | 0.76 to 0.85 s |

The floor is Python's imports, a third of them aiohttp's. The scan took 0.48 to 0.57 s with `instr`, and 0.30 to
0.45 s with `GLOB`. A word index would avoid it, but would not find "berg" in "Lindberg". The search stops at the
21st match, so it no longer counts them. The index has 217 MB, and adds 37 s to the import.

`anyascii` gives Ostby and Yilmaz, but Muller for Müller. Both sides therefore also reduce ae, oe, ue and aa to one
letter. Duplicate detection does not transliterate, since different Chinese names share a romanization.

## Record and certificate

`--record` replays the ledger under its signatures, and skips the ballots' proofs: they show that each ballot is
one vote, and cannot change who is counted. That took 7.5 s for a record of 200,000 ballots.

The ledger grows after the result, so two records had two roots. The certificate's root now ends at the entry that
completes the decryption.

Anyone can empty a subtotal's evidence in a copy of the record, so a pass with a note would let a forged subtotal
through a script that checks the exit status. `verify` exits with 3, and `verify_record` raises by default.

## Three later corrections

**"Abstain" could win a plurality vote.** With over two options, the file must now have `abstention_options`, which may be
empty. Two options need no statement, since both must be able to win.

**An ID such as `1,001`** hurt: the helpdesk did not find `1001`. Groups with commas or apostrophes are now removed.
`1.001` and `1 001` stay, because a register may mean building and flat. The helpdesk finds an ID in any format. We
first let amendments do so too, but `amend remove 1.001` could then remove another member, 1001. They now refuse, and
name the similar ID. Of 48 further spreadsheet variants, none crashed or was misread.

**The scan for a rare word** took 0.30 to 0.45 s. The index now holds the text of 128 rows in one value, which one
substring test skips: 0.15 to 0.20 s. The worst case is two common words that share no row, at 0.55 s. It was 1.1 to
1.4 s while the values were bytes, whose `in` is several times slower than a string's. Imports and the rare word
together took 0.66 to 0.81 s in four runs and 1.17 s in the first, at a load average of 20 and without the servers' answers.
