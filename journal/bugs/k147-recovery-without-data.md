# K147: no recovery started from key directories alone

A model tester deleted every data directory after the result. The key directories held the whole ledger, but no server campaigned.

**Cause.** A recovery needed one consenting server with data, as a guard against a wrong `--data`. Nothing could override that.

**Fix.** `Q` servers without data suffice if each has restored its signed close, or has `--discard-unavailable-commits`. Status and `ruvera recover` name that option.

**Tests.** `test_key_directories_alone_restore_the_result` and `test_open_election_resumes_from_empty_disks_only_if_a_quorum_discards_its_commits`. The tester's script passes in both phases.

**Cost.** None. The evidence is lost with the disks.
