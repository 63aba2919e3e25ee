# K740: letters kept a replaced link

- **Found by** a model tester. With `page_url` in the settings, the emails used it, and the letters file had the import's.
- **Cause.** The letters copied the row's link.
- **Fix.** They take the page's URL from the composer of the emails.
- **Test.** `test_letters_have_the_link_of_the_emails` in `tests/admin/test_mail.py`.
- **Cost.** None.
