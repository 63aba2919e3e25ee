# An import never misreads a list

## Problem

[K128](../bugs/k128-title-lines-and-shifted-rows.md), [K207](../bugs/k207-short-rows.md) and [K245](../bugs/k245-unquoted-line-breaks.md) came from padding short rows, and each fix added a guess about which
short rows are damaged. [K139](../bugs/k139-title-as-header.md) and [K148](../bugs/k148-total-row.md) are rows that equal a member's row, which no guess can find. The import also kept
the whole list in memory, and did most of its work on one core.

## One cell count

All members' rows must have one cell count, and `--pad-short-rows` is the only exception. The three guesses about shifted rows, short rows and an unnamed last column are deleted.

| Option | Decision |
| --- | --- |
| Exactly the header's count, as proposed | That refuses a separator at the end of only the rows, or only the header. The count may differ from the header's by empty cells, if all rows agree. |
| Ignoring empty cells at the end of each row | `2,Elm Road 2, flat 5,active,` would pass, with shifted cells. |
| A doubt that `--skip` decides | An error. Skipping one half of a broken row keeps the other, misread half. |

A row without a valid ID, such as a footer, is exempt: it can only be skipped. If every row has one unquoted separator and an empty last cell, the file equals one with trailing
separators byte for byte. Only the summary of the columns and the check of addresses show that.

## The expected count

`roll import` requires the register's count. The error says "more" or "fewer", and omits the list's count, which would be copied into the command. It shows the header, the first and last
member, and the likely rows: those kept or skipped by decision, possible totals, rows without an address, and the excluded values. `roll check --output` writes all members for a comparison.
`roll check` still prints the count, as scripts expect. Two errors can cancel, so the guesses about totals and headers stay; they also name the line.

Two samples gave 108 variants with other separators, encodings, titles, empty rows and so on. 71 gave the clean file's digest, 26 changed a member's text and so the digest, and 11 were refused with their cause.

## Apostrophes

`+358 40 555 0100` and `-12.50` got an apostrophe in `codes.csv`, which a mail merge prints. A signed number, and a `+` number with a space after the country code, can call no function and are now exempt.
`+1-555-0100` keeps it, because a spreadsheet would show -654.

## Speed and memory

The floor is one Ed25519 key for each member: 21 µs in libsodium on this loaded machine, and 28 µs with the hash and the Python wrapper. Release 0.5.0 ran only that in parallel.

| Change | Gain by itself |
| --- | --- |
| Workers examine rows in batches | Reading 400,000 members on three cores: 8.5 s to 4.1 s |
| Rows in a temporary file; duplicates by sorted 32-bit hashes, and an exact comparison of collisions | 28 bytes of memory for each row |
| Secrets from a seed that is never stored | Keys are derived in voter index order and streamed to the roll, without a table of 32 bytes or more for each member. It costs a second keyed hash for each. |
| Workers compute the search index | The main process only reads and inserts; a later rebuild gains too |
| Fewer garbage collections in workers | With collection off, a member took 71 µs of CPU instead of 81 µs (one run each) |

A member now takes about 14 µs to parse, 1 µs for the digest, 13 µs for the code's row, 32 µs for the key and the tree, and 11 µs for the index.

2,000,000 members of `benchmarks/generate_members.py`, alternately on three cores of a machine whose load average was 40 to 80:

| | Wall | CPU | Memory of all processes |
| --- | --- | --- | --- |
| 0.5.0 | 125, 138 and 140 s | 195, 219 and 214 s | 778 MB |
| Now | 87, 94 and 103 s | 206, 219 and 223 s | 244 MB |

Both gave the same digest. The gain is parallelism: the CPU time did not fall, because moving rows between processes costs what the faster code saves. Keys are about 30% of it,
so the import is still three times the floor, and the rest is Python for each row.

10,000,000 members took 547 s, 1,084 s of CPU and 640 MB in all processes, in one run at low priority on 8 to 11 shared cores. Memory is not constant: the main process had 421 MB, about 36 bytes more for each member.
The codes of 1,000 random members matched the roll.

The import's modules grew from 756 lines to 906: the guesses are gone, but the count, the batches and the temporary file are new.

Not built: SQLite for the rows, which bounds memory strictly but puts an insertion and two sorts on the main process; and indexing from the workers' rows instead of the written file, which
would need a second way to build the index. Memory still grows with the number of doubtful rows, and members who share an address are compared on one core.

## Tests

The four expected failures are ordinary tests, two of them in `tests/admin/test_member_count.py` with the register's count. Each test of a deleted guess keeps its file, and now asserts the
error with its line. Lists that omit their last cells assert the same roll with `--pad-short-rows`. Three well-formed samples got their missing last separator.
