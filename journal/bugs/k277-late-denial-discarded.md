# K277: an intermittent server blocks the export of a record with lost evidence

- **Found by** a model tester, as a side effect of [K270](k270-timeout-as-lost-evidence.md)'s fix. Six servers, every copy of one subtotal's evidence corrupt, and one follower paused for 20 s of
  every 21 s. The export did not finish in 3 of 3 runs (two were stopped after 560 s), and `/v1/record` was aborted in 5 of 6 downloads.
- **Cause.** A denial that arrived after its search had ended counted as contact, so its sender was not down, but was otherwise discarded. Each retry was a new search, in which
  that server was silent again. The client's "2 servers must agree" also omitted why the other servers had failed, so it named only the faulty server.
- **Fix.** The fetcher keeps each server's last denial of a committed cluster that it has not found. The denial counts for 30 s, or until that server sends a copy.
  A timeout alone is still never a loss. The client's message adds the last failure. In one rerun the export took 58 s, and 2 of 2 downloads completed.
- **Rejected.** Not counting a late denial as contact. A congested holder that denies one cluster would then count as down for another that it has.
- **Tests.** `test_late_denial_counts_until_it_expires_or_its_sender_has_a_copy` in `tests/node/test_evidence_repair.py`, and
  `test_lack_of_agreement_names_the_failure_of_another_server` in `tests/admin/test_malicious_server.py`.
- **Cost.** If a server obtains the last copy just after its denial and then times out, that denial counts for the rest of its 30 s.
- **Not fixed.** The 308 s in "Retrying for up to 308 s" omit the time of the requests. A live server that never answers still blocks the export, since it cannot be told from a
  congested holder: `test_lost_evidence_is_reported_although_one_server_ignores_requests` is a strict expected failure.
