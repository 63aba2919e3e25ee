# K249: `receipt --record` advised voting again

- **Found by** a model tester, with the receipt of a dropped ballot.
- **Cause.** The servers and the record shared one message, although a record exists only after the count.
- **Fix.** With a record, the message says that the count is final. The servers' message keeps its condition, "while voting is open".
- **Test.** `tests/client/test_receipt_command.py::test_record_does_not_advise_voting_again` failed before.
