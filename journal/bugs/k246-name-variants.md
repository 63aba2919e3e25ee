# K246: another form of the first name hid a duplicate

- **Found by** a model tester of [K208](k208-similar-additions.md). `amend add --name 'Ana Berg' --column 'First name=A.'` gave Ana Berg a second code at the same address. An import did too.
- **Cause.** A `name` that lacks the first name is taken for the last name, so the stored name was "A. Ana Berg".
- **Fix.** Two records with one address are also similar if one name equals the other without its first-name or last-name cell, and has at least two words. Stored names are unchanged.
- **Rejected.** Any subset of words would doubt "John Smith" beside "John Smith Jr". Comparing two shortened names would doubt relatives called "van Berg".
- **Test.** `tests/admin/test_amending.py::test_full_name_is_similar_beside_another_first_or_last_name`, for both commands, failed before.
- **Cost.** Such a pair needs `--keep` or `--allow-similar`. Before [K273](k273-relatives-called-equal.md), a model tester's worst case, 300,000 members in couples with double names, needed 446 MB instead of 274 MB.
