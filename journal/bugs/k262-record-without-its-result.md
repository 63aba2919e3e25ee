# K262: `verify` seemed to reject a sound record of `export --without-result`

- **Found by** a model tester, also in 0.4.0. Once the election had a result, that record got only "record is missing result.json", which the guide reads as a fault.
- **Cause.** The documented message was given only if the ledger had no result either.
- **Fix.** The message says that no faulty item was found, and to export without that option. The exit status stays 1, as documented.
- **Test.** `tests/audit/test_verify.py::test_decrypted_record_without_its_result_names_the_remedy` failed before.
- **Failed attempt.** Changing the library's error broke `test_missing_file`, which requires its exact text. The command adds the advice instead.
