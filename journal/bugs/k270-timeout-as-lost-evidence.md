# K270: a timeout counted as lost evidence

- **Found by** a model tester, as a count that was too high in `evidence_missing`, and as a lead for the record. Reproduced on real processes: 17 servers, 1,000 ballots, and a
  recovery by 13, of which only two had data, behind one uplink of 300 kbit/s. Of 50 subtotals, 14 had no evidence on a running server. `/v1/record` marked 39 as lost, `ruvera export`
  15, and status counted up to 43. An operator might then pass `--allow-lost-evidence` and erase the keys. With 11 servers and 1 Mbit/s, only status was wrong.
- **Cause.** A search had one kind of failure, whether the servers denied having a copy, timed out, or were never asked because of `MAX_SEARCH_COUNT`.
- **Fix.** Evidence is missing only if every running server has answered. A server counts as down once it has been asked for 30 s without any answer and without being live.
  Otherwise `/v1/evidence` answers 503 `busy` and names the silent servers, an export retries and finally fails, `/v1/record` is aborted after 30 s, status does not count the
  subtotal, and a server that must restore it is not ready. In the same trial the export marked 14, and status counted at most 12. In a second election, `/v1/record` was aborted
  twice on the slow link, and completed once the limit was removed.
- **Failed attempt.** Counting the 30 s from the last contact. A server that had just rejoined had none with the congested holders, and status still counted 44.
- **Rejected.** The leader's list of live servers alone: a congested holder drops out of it.
- **Tests.** `test_record_marks_no_evidence_as_lost_while_its_holders_time_out` in `tests/server/test_http_api.py`. `test_evidence_is_missing_only_once_its_silent_source_is_down`
  and the two `test_evidence_is_not_missing_*` in `tests/node/test_evidence_repair.py`.
- **Cost.** While a server is down, the warning and an export with lost evidence take 30 s longer or more. If evidence is lost, a malicious server that ignores requests prevents the
  export and suppresses the warning until it is stopped. A holder from which nothing arrives for 30 s cannot be told from a stopped one.
