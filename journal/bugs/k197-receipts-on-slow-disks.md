# K197: slow disks make receipt look-ups fail

- **Found by** a model tester of the last fix of K8. With an fsync of 2 s under load, 119 of 304 look-ups got 503, and 96 of 145 in a bare quorum. Before that fix, none did.
- **Cause.** A repeated receipt now needs a read barrier. That waits until a quorum's locks are committed here, and times out after a fixed 2 s.
- **Fix.** A receipt waits for no commit. It needs replies from `n-Q+f+1` processes whose rejoin is committed here. The barrier's own test of nonces would not do: it reads uncommitted entries, which a
  malicious leader can copy from the recovered ledger. Denials had the same timeout, also in 0.4.0. A barrier that a quorum has answered now waits 8 s longer if the quorum needs a slow server.
- **The promise of 0.4.0** was that receipts are served without a quorum. That holds again without a leader, with stalled disks, with three of five servers (102 of 200), and with any number after the close.
  With fewer replies it cannot hold. The silent servers and `f` of those that replied are then a quorum, which may have dropped the ballot in a recovery. This server would see the same messages either way,
  and a member who is told "saved" does not vote again. A restarted server's reply does not help, since its disk may predate its own consent.
- **Result.** The tester's script now gets 445 of 445 and 704 of 704 receipts (one run each). Another tester showed that first receipts were withheld too, 33 of 1,220 arriving. No cast of that script now takes over 27 s.
- **Tests.** Both in `tests/simulation/test_slow_barrier.py`, `test_servers_without_a_quorum_send_receipts_if_too_few_others_remain_for_a_recovery` and `test_processes_that_only_uncommitted_entries_name_confirm_no_branch`.
- **Cost.** A cut-off server answers a counted voter after 0.5 s, not at once. A leader that lists servers as slow can make their denials take 11 s instead of 3 s.
