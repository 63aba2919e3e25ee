# Changed tests of the officer's commands in 0.7.0

| Test | Change | Reason |
| --- | --- | --- |
| `test_mail.py`: `test_reminders_go_to_the_list_of_non_voters`, `test_a_damaged_code_is_not_sent` | They expect exit status 1 and the member's name instead of 0. The recipients are asserted as before. | K736 |
| `test_one_code_per_member.py`: `Model.run_amendment` | It repeats a reissue with `--email` when the command asks for the address. Seeds, actions and checks are unchanged. | K734 |
| `scripted_election.py` | It also serves the election key and `POST /v1/decisions`. | For `postal count` |
| `tests/election/test_result.py`: the case `(4, 2, 0, 4, 0)` | It expects no winner. A new test keeps the old expectation for version 4. | K744 |
| `tests/election/test_outcome_properties.py` | It runs with the old oracle for version 4, and the new rule for version 5. `seats` may exceed the candidates. | K744, K745 |
| `tests/independent/result_checks.py`: `decide_question` | It has the rule of version 5, which is the only one that servers run. | K744 |
| `test_election_file.py`: the case `seats = 4` | That file is now valid. The refusals of `max_choices = 4` and `seats = 1001` replace it. | K745 |
| `test_mail.py`: `write_settings`; `tests/support/smtp_server.py` | The settings are written as UTF-8. The server can also limit a session and defer `EHLO`. | K741, K743 |
| `test_mail.py`, `test_postal_commands.py`: fixtures and helpers | Moved to `conftest.py`, `mail_support.py` and `postal_support.py`. | Several modules use them |
