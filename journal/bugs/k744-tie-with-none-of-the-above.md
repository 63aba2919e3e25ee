# K744: a tie with "None of the above" contradicted the printed rule

- **Found by** a model tester. A candidate and that option at four votes each were reported as tied for a seat, above "A winner needs more votes than" it.
- **Cause.** The option was ranked like a candidate for every seat.
- **Fix.** Only candidates with more votes than it are ranked. A manifest of version 4 keeps the old rule, so its stored result verifies. The pages display the result's decision, and needed no change.
- **Test.** `test_seats_go_to_the_most_votes_and_no_tie_is_broken` and the next in `tests/election/test_result.py`, and `test_outcome_properties.py` for both versions.
- **Cost.** A changed decision rule, which manifest version 5 selects.
