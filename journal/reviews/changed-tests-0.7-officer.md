# Changed tests of the officer's commands in 0.7.0

| Test | Change | Reason |
| --- | --- | --- |
| `test_mail.py`: `test_reminders_go_to_the_list_of_non_voters`, `test_a_damaged_code_is_not_sent` | They expect exit status 1 and the member's name instead of 0. The recipients are asserted as before. | K736 |
| `test_one_code_per_member.py`: `Model.run_amendment` | It repeats a reissue with `--email` when the command asks for the address. Seeds, actions and checks are unchanged. | K734 |
| `scripted_election.py` | It also serves the election key and `POST /v1/decisions`. | For `postal count` |
