# Changed tests of the voter page

| Test | Change | Reason |
| --- | --- | --- |
| `recovery.test.ts`: a second tab opens no connection | Expects "Your ballot is saved" instead of "You have already voted". | K751: the receipt is that of the browser's last choice. |
| `random-actions.test.ts` | A tab without a cast that says "saved" is compared with the member's last choice. Before, such a tab failed the test. | K751. That choice must still be the one in the tally. |
| `test_site.py::test_invalid_translation_is_refused` | The unknown version is 7 instead of 6. | Translations now have version 6. |
| `deposits.test.ts`: a returning member learns what the deposit waits for | Expects "counts instead" in place of "may count instead", and a warning before the choice. | K753: that deposit is exclusive. |
| `test_site.py::test_earlier_translation_keeps_its_messages_and_gets_new_ones_in_english` | Reads `status.html` instead of `index.html`. | The voter page omits the messages of the status page and the certificate, to stay within its size. |
| `pages.test.ts`: the choice is never stored; stalled storage | Lists the two new fields of the state, and reads the kind of deposit from the decoded Hello. | K705 and K709 added those fields, and one at the end of a Hello. |
