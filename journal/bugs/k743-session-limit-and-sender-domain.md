# K743: a mailing never reconnected, and refused an internationalized sender

- **Found by** a model tester. A server that answered 452 after ten messages of a session got 200 of 300. `wahl@bücher.example` was refused as the sender.
- **Cause.** A connection lasted for a whole pass. Only recipients were encoded with IDNA.
- **Fix.** A deferral that does not concern the recipient ends the connection. Unless it was that connection's first message, it is repeated at once, after the usual check of the ledger. The sender is encoded like a recipient.
  Also: a 4xx reply to `EHLO` is a deferral, not an error of the settings; a message may take the 600 s of RFC 5321; and `ca_file` is verified alike on Python 3.13.
- **Test.** `test_limit_of_a_session_costs_no_pass`, the next two, and `test_sender_with_an_internationalized_domain_is_encoded` in `tests/admin/test_mail_content.py`.
- **Cost.** Such a deferral costs a new connection. A stalled server blocks a connection for 600 s instead of 120 s.
