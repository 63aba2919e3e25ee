# K731: a member above a postal list's header was counted twice

- **Found by** a model tester. A spreadsheet had sorted the header among the IDs. `postal mark`, `check` and `count` ignored the online voter above it, so 20 members gave 21 ballots, and a tie passed.
- **Cause.** The reader took every line above the header for a title. `roll import` printed a note and compared a count, but the postal commands discarded the notes.
- **Fix.** The one reader flags a line above the header as `above-header` if its ID cell has the form of an ID. For a postal list, it also does so if any cell, under any delimiter, resembles an ID or an address of the roll.
  Such a row cannot be kept. The postal commands print the import's report, name each skipped row, and take `--expected-count`.
  [K830](k830-id-with-a-delimiter-above-the-header.md) and [K833](k833-roll-member-above-the-header.md) were gaps in this fix.
- **Rejected.** Refusing every line above the header would refuse ordinary titles. A required `--expected-count` would break the documented commands of 0.6.0.
- **Test.** `test_member_above_the_header_stops_every_postal_command` and the next two in `tests/admin/test_postal_commands.py`, and the postal model of `test_one_code_per_member.py`.
- **Cost.** A title such as `2030` or `Q1` needs `--skip above-header`.
