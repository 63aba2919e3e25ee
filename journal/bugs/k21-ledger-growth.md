# K21: floods

- **Found by** a model review of 0.4.0.
- **Bounded already, by reading.** Pending and deferred handshakes, descriptors, a peer's frames and send buffer, uncommitted submissions and the ticket pool all have limits. Flooding them delays voters.
- **Reproduced.** The ledger has no limit. In the simulator, one follower's 16 malformed submissions added 3.9 MB to every ledger in 3 s.
- **Tried and undone.** A leader that drops malformed entries. One server's complaints about them then changed the leader five times in 60 s.
- **Considered, not built.** A quota for each sender fails on the rule against censorship: a server passes
  an ignored entry to its peers, which submit it as their own, and depose a leader that still ignores it. The flood would use up the honest quotas, or depose every leader. A malicious leader needs no submission.
  A fix needs a signed submitter in every entry, and so a new entry version.
- **Fixed: malformed entries.** A payload that does not decode, or is older than the manifest, is now inadmissible. Leaders drop it, and followers ignore complaints about it, so no leader changes.
  The check needs no state, and no honest server submits such a payload. `test_ledger_does_not_grow_with_one_servers_malformed_entries` failed before.
- **Open: well-formed entries.** The fix does not stop a server that adapts. A quota on rejected entries would not either: at least half of one follower's 1,000 downtime reports were accepted within 3 s.
  `test_ledger_does_not_grow_with_one_servers_valid_entries` in `tests/simulation/test_open_attacks.py` is expected to fail.
- **Tried and undone: a byte quota for each sender** in the leader's queue. One follower sent two well-formed entries of 256 KB a second for 60 s, with five simulated servers (one run each).

  | Quota | Submitted directly | Sent to its peers as ignored entries |
  | --- | --- | --- |
  | None, or 1 MB/s | 31.5 MB | 35.4 MB |
  | 10 KB/s | 1.1 MB | 4.8 MB, and three changes of leader |

  A quota that binds is thus passed on to honest servers, which then depose honest leaders. It is also below an honest coordinator's rate in a burst, since one proved roster has up to 25 KB.
- **Cost.** A malformed submission is no longer in the ledger, so the record does not show it.
