# K741: folded headers lost spaces, or split the sender in two

- **Found by** a model tester. On Python 3.11 and 3.12, a subject arrived as "écouléprésentésà", and a long name with a comma gave `From` two mailboxes.
- **Cause.** The folding of `EmailMessage`.
- **Fix.** A subject is encoded whole by `email.header.Header`, unless it has only short ASCII words. A mailbox comes from `formataddr`, and is not folded.
- **Rejected.** Several encoded words for a name: parsers disagree on whether the space between them is part of it.
- **Test.** `test_generated_subjects_and_names_arrive_as_previewed` in `tests/admin/test_mail_content.py` sends generated texts through aiosmtpd, and parses them with both of the standard library's parsers.
- **Cost.** A sender's name has at most 350 bytes. A long non-ASCII one exceeds the 75 characters of RFC 2047 for an encoded word.
