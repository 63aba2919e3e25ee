# K208: `amend add` gave a second code to a person whom the import would doubt

- **Found by** a model tester, with three servers: 32 receipts for 30 persons.
- **Causes.** The import composes a name from the columns of first and last names, and `amend add` took only `--name`.
  Also, a second copy of the files did not know an address that the first had corrected with `amend reissue --email`.
- **Fix.** Both compose the name with one function. A copy doubts the namesake of each member whose reissue it has no row for.
- **Tests.** `tests/admin/test_amending.py::test_addition_is_compared_by_the_name_in_the_columns` and
  `::test_copy_doubts_the_namesake_of_a_member_whom_another_copy_reissued`.
- **Cost.** On such a copy, an addition with an address reads all codes files. If the list has no names, it needs `--allow-similar` there.
