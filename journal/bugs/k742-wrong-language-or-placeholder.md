# K742: mail silently had the wrong language or value

- **Found by** a model tester. A Finnish member never got the Finnish question, `pt_BR.toml` was ignored, `{{link}}` gave a link in braces, and `{title}` hid a member's column.
- **Cause.** One language selected both the template and the question. File names and members' values were folded differently. The check saw only well-formed placeholders, and the election's values overwrote the member's.
- **Fix.** The election's languages can be selected, and each is mapped to a template separately. One function folds all names. Before the first message, the command refuses any other brace, two files of one language,
  a template that nobody can get, and a name with two meanings. `{member.title}` and `{election.title}` resolve the last.
- **Test.** The last four tests of `tests/admin/test_mail_content.py`, and `test_invalid_template_is_refused` in `test_mail.py`.
- **Cost.** A template cannot have a literal brace. An edited built-in language that is unused is accepted if another edited one is used, so that one directory serves several elections.
