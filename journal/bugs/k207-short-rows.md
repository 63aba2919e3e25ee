# K207: a row with too few cells changed the roll

A model tester found four imports that exited with 0.

| Case | Cause | Fix |
| --- | --- | --- |
| An unquoted line break added a member | Short rows were padded. | A row without an address is doubtful as `short`, if at most a third of the rows are that short. |
| A missing cell gave a code to a member who had left | The same | With a condition on eligibility, so is a row with an address. If it reads as not eligible, it is an error. |
| Two ditto marks dropped a member | A merged cell needed a whole row's delimiters. | It also suffices that its last line reads as a row up to that column. |
| `--date-format %d.%M.%Y` read every date as January | Only `%Y` was required. | Minutes without an hour are refused. |

**Tests.** `tests/admin/test_irregular_rows.py` has each case, and each failed before. The tester's script now gets an error for all four, and its controls are unchanged.

**No fix.** If over a third of the rows are that short, the list omits its empty last cells, and a damaged row equals a valid one. That is the remainder of [K128](k128-title-lines-and-shifted-rows.md).

**Cost.** A valid list in which only a few rows omit their last cells can need `--keep short`: 115 of 987 generated lists without empty last cells did. No list with complete rows did.
