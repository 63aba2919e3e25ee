# K76: a command acted on another member's voter index

- **Found by** a model tester of 0.4.0. After a recovery, or in a second election on one roll, `amend reissue ANNA` gave her the vote of BORIS.
- **Cause.** A row's voter index was trusted, although a dropped addition frees it, and `codes-amendments.csv` names no election.
- **Fix.** A row of an amendment counts only if the ledger has given its key to that index. Otherwise the command looks for an addition whose key derives from the ID, or refuses. The helpdesk and `amend list` use the same check. Each part of the codes file is checked against the roll. A command that sees a new recovery stops.
- **Rejected.** The manifest's digest in the file's name: it breaks mail merges, and does not help after a recovery.
- **Second election.** `roll lookup` reads no ledger, so it printed a code of the first election, and replaced codes worked again in the second. The history now
  names the roll, and `manifest create` refuses an amended one (`test_second_election_on_an_amended_roll_is_refused`).
  A history of 0.4.0 names no roll, and at first escaped this check, as a model tester showed. It now counts for every roll.
- **No fix.** Without that history, as on another computer, `manifest create` gets the same input as for a first election. `roll lookup` gets the same input whichever
  election is meant, and 0.4.0's form of the command names none. The code that it prints is rejected.
- **Test.** `test_voter_index_of_a_dropped_addition_may_belong_to_another_member` in `tests/admin/test_restoration.py`; `test_rows_of_another_election_on_the_same_roll_select_nobody` in `test_amending.py`.
- **Cost.** The helpdesk answers "unknown" for a row that the ledger lacks.
- **Rerun at 3c110ef**, on real processes. After the recovery, ANNA and BORIS each got a receipt. A second election is refused, also with a history that 0.4.0 wrote.
  With the history moved away it starts, `amend reissue ANNA` gives no code, and BORIS is counted.
