# K256: `verify --receipt` checked no receipt in a record without a result

- **Found by** a model tester, also in 0.4.0. With a forged or dropped receipt, the record of `export --without-result` got "no faulty item was found".
- **Cause.** The missing result raised that error before the receipts were checked.
- **Fix.** The receipts are checked first. If such a record ends before a receipt's entry, the message says to export again, and blames no server.
- **Test.** `tests/audit/test_verify.py::test_receipts_are_checked_in_a_record_without_a_result` failed before.
- **Elsewhere.** A second model tester got the same statement from `receipt FILE --record`, which had checked neither the receipt nor the evidence. Only a full verification makes it now.
  `tests/client/test_receipt_command.py::test_record_without_a_result_does_not_vouch_for_an_unchecked_receipt` failed before.
