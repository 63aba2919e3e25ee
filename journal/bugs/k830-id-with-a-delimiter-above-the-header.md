# K830: a postal voter whose ID has a comma was ignored above the header

- **Found by** a model tester of [K731](k731-rows-above-the-header.md)'s fix. With the ID `Haus 1, Whg 1` above the header, 20 members gave 21 ballots, and a tie passed.
- **Cause.** The line was split at every delimiter, even inside quotation marks, so no cell was on the roll. An ID with a space was a title by default.
- **Fix.** [K833](k833-roll-member-above-the-header.md) reverses that default. The roll is also searched for the quoted cells under each delimiter, for the first word, and for any other word whose member's name is in the line.
- **Rejected.** Searching for every word would refuse `Postal voters 2030` on most rolls with numeric IDs.
- **Test.** `test_id_with_a_delimiter_above_the_header_stops_the_mark` and the next two in `tests/admin/test_postal_commands.py`.
- **Cost.** A title that starts with an ID of the roll needs `--skip above-header`.
