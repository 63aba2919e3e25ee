# K143: the advice to repeat an addition could add a member twice

- **Found by** a model tester, by reading. A second copy of the files cannot recognize an addition whose first code is random, or derived from a dropped recovery's ID.
- **Cause.** It then refuses, unless `--allow-similar` is given. But a member who resembles another could only be repeated with that option, and the message promised that this adds nobody twice.
- **Fix.** A recognized addition needs no option, and the message says to omit it. Without the option, nobody is added while any addition is unknown.
- **Test.** `test_addition_of_a_similar_member_is_repeated_without_the_override` in `tests/admin/test_amending.py`.
- **Cost.** An addition that cannot be recognized needs the first computer's `codes-amendments.csv`.
