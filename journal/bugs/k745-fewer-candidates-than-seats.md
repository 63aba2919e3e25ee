# K745: a board election with fewer candidates than seats was refused

- **Found by** a model tester. Five seats with three candidates were refused. Lowering `seats` hid the vacancies.
- **Cause.** `seats` was bounded by the number of candidates, and was the default of `max_choices`.
- **Fix.** `seats` may be up to 1,000, and only the default of `max_choices` is bounded by the candidates. The printed rule says that the other seats stay vacant, and the result counts them.
- **Test.** `test_seats_beyond_the_candidates_stay_vacant` in `tests/admin/test_election_file.py`, and `test_outcome_properties.py`.
- **Cost.** None. A single candidate still needs a `none_option`, since a question has two options.
