# K145: misleading status while the ledger is blocked

Model testers saw three messages.

| Message | Cause | Now |
| --- | --- | --- |
| Run `ruvera recover` on "a server that has its ledger" | It had the replies without their senders | It names those servers |
| "4 are required" beside "5 of 5 servers are required" | One line ignored that a cold start needs more | Both use one count |
| "needs the consent of 5; 8 of the 8 have run `ruvera recover`" | No message covered the wait of 10 s | It describes that wait |

**Tests.** `test_status_names_the_holder_that_has_not_consented`, `test_status_states_the_missing_quorum` and `test_status_asks_for_no_consent_once_a_quorum_has_given_it`.

**Cost.** None at run time. The messages' wording changed.
