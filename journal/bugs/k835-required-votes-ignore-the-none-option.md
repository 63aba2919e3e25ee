# K835: the votes needed to win ignored "None of the above"

- **Found by** a model tester of [K744](k744-tie-with-none-of-the-above.md)'s fix. A candidate with 5 votes was not elected, above "To win, 5 votes were needed".
- **Cause.** The decision used one minimum, and `required_count` stored another.
- **Fix.** There is one `required_count`, which also exceeds the votes of that option. The summary names the option when it raises the count. The pages and the certificate display the same field.
- **Test.** `test_required_count_exceeds_the_votes_of_the_none_option` and the next in `tests/election/test_result.py`.
- **Cost.** A changed result field, which manifest version 5 selects. A result of version 4 keeps its count and summary.
