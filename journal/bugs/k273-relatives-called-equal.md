# K273: the import called two relatives' names equal

- **Found by** a model tester, in [K246](k246-name-variants.md)'s fix: "John Smith" and "John Smith Jr" at one address, with a column `suffix`, stopped the import.
- **Cause.** The variants of a name omitted the cell of any column, and the message still said "equal".
- **Fix.** Only the columns of the first and last name count. If the names differ, the message shows both, and says "resembles".
- **Test.** `tests/admin/test_irregular_rows.py::test_only_columns_of_names_make_relatives_similar` failed before.
- **Cost.** "Ana Maria Berg", with the first name Ana, is still doubted beside "Maria Berg" at her address: it is stored like a row of Maria Berg with the first name Ana.
