# Doubtful rows and the codes files

## Problem

0.2.0 gave a code to a row `Summa,10,`, to `00101` beside `101`, and to a member with `is_active` 0. Two stray
quotation marks merged three members into one, with only a note. A spreadsheet showed 52% of a codes file of
2,000,000 rows.

## Decisions

Skipping such rows automatically can disenfranchise a member, and refusing the file gives the officer no way to
keep an unusual member. So a doubt stops the import until it is decided. Line numbers suit a few rows, and a kind
such as `is_active=0` suits 300,000. The report file names a row by a digest of its cells, because lines move when
the list is corrected, and a spreadsheet would rewrite `00101`.

`--skip is_active --skip duplicate` would remove both rows of a member who left and rejoined, so the first
duplicate of a skipped row replaces it. A missing or shared email address is only a note with a line number:
postal members and households are ordinary.

A list of words for "total" cannot cover all languages. A row is instead doubted if it has a feature that at most
a third of the rows have: an ID without a digit, an ID with a space, or no name. The first version tested for "no
letter in any other cell". On 171 variants of three lists, that doubted a member without an address in a list of
only IDs and addresses. No variant crashed. IDs that a spreadsheet saved as `101.0` throughout are kept as written.

Quoting does not protect `Ann;=1+1;x` from a spreadsheet that splits at semicolons, because the quotation mark is
then inside a cell. The apostrophe therefore also follows a semicolon. A plain address such as `+ann@example.org`
is exempt: it cannot call a function.

## Cost at 2,000,000 members

Single runs on a shared 32-core AMD EPYC, with `benchmarks/generate_members.py`. The import was limited to 4 cores
(load average 6). The other commands ran against three local servers without ballots (load average 13 to 17).

| Command | Wall | Remarks |
| --- | --- | --- |
| `roll import` | 67 s | 150 s of CPU, 818 MB summed over processes. Without the doubts it took 115 to 125 s of CPU, on another day. |
| `helpdesk lookup` by ID, by name | 9.3 s, 7.4 s | |
| `helpdesk non-voters` | 18.5 s | All 2,000,000 rows written |
| `amend reissue`, `amend add` | 5.3 s, 10.3 s | Nearly all is the scan of the codes files |

An index would make a look-up immediate, but is a second private file to keep consistent with amendments. It was
not built.
