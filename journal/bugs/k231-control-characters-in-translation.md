# K231: `page translation` printed control characters

- **Found by** a model tester. A file's U+009B reached the terminal.
- **Cause.** JSON escapes only those below U+0020.
- **Fix.** The command also escapes U+007F to U+009F.
- **Test.** `test_printed_translation_escapes_control_characters` in `tests/page/test_site.py` failed before. We did not rerun the tester's script.
- **Cost.** None: the JSON has the same value.
