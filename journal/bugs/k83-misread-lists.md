# K83: ordinary member lists were misread

- **Found by** a model tester of 0.4.0: an unquoted comma, a line break in a header cell, a data cell `ID` and two-digit years each changed the electorate, with exit status 0.
- **Cause.** Empty surplus cells were ignored. The header was parsed by lines, and an ID column anywhere outranked an address column on line 1. `strptime` guesses the century.
- **Fix.** Surplus cells are an error unless all rows have them. The header is the first CSV record with either column and no email address. `--date-format` needs `%Y`. Also: a bound with a time is refused, Jan stays in Jan Janssen, a repeated header and a dated footer are doubtful, an overlong row and UTF-16 without a byte order mark name their cause, and SIGHUP prints no traceback.
- **Failed attempt.** Doubting any ID with unusual punctuation, for the footer: `--skip non-member` would have dropped real members.
- **Variants.** Of 242 generated variants of five lists, none crashed or changed who gets a code. A curly apostrophe stays in the name, and `3.0E+01` under a numeric bound is refused, since it may be rounded.
- **Test.** `test_unquoted_comma_before_an_empty_last_cell_is_refused` and the next four in `tests/admin/test_roll_commands.py`; the last two in `test_eligibility.py`.
- **Cost.** A stray comma at the end of one row is now an error.
