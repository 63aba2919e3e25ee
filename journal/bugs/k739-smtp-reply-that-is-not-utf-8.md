# K739: one SMTP reply crashed every run of a mailing

- **Found by** a model tester. After `550 Empfänger unbekannt` in Latin-1, each run ended with a traceback at the same member.
- **Cause.** aiosmtplib decodes a reply with `surrogateescape`, and SQLite refuses surrogates.
- **Fix.** One function turns every error into a line of valid Unicode without control characters. A malformed reply defers its message, and ends the connection.
  A refusal of `MAIL` that can concern one message, by its size or its non-ASCII address, gives a letter instead of stopping the command.
- **Test.** `test_replies_that_are_not_text_stop_no_other_message` in `tests/admin/test_mail_content.py`.
- **Cost.** None.
