# What a recovery retires

**Problem.** [K810](../bugs/k810-later-branch-counts-as-retired.md): to the servers, a branch that a recovery never saw equals one that began after it. Any rule that ignores the first drops the second.
So only a commit that the ledger names can be retired, and an upload of any other dropped certificate must make a recovery wait. The options differ only in how often honest holders cause that wait.

| Option | Waits for a named root | Cost | Verdict |
| --- | --- | --- | --- |
| Retire each branch that lacks the recovery | Never | Lost the later branch's ballots | The bug |
| Also consult the key directory | If it is on the later branch | The same loss once it is restored too | Deleted |
| Retire nothing | For each dropped copy | The mirror that reported a rollback, and then stopped, asks for a choice again | Existing tests forbid it |
| Retire the reported roots before a recovery | For each unreported dropped copy | Two sets in the derived state | **Chosen** |
| List the dropped roots in `recovered` | As chosen, less the copies that were shown to the recovery | A second layout of the entry for manifest version 5, in the verifiers too. The voters must agree on a list. | Not built |

The last was the journal's first idea. It gains almost nothing: a mirror or trustee that was shown to a recovery follows it within seconds, and a server's directory is moved aside.
It stops no hostile upload either, since a dropped branch has a certificate for each round, and a list names only the last. It would also have left version 4 elections with the bug.

**Checks.** On three real servers, with a mirror and four trustees on the later branch, the guide's steps keep all of its receipted ballots, and `export --data` asks for a root. Before the change they kept none, and the export exited with 0.
Fresh seeds passed: 16 with a later branch, 12 of rollbacks, 16 of the ledger's recoveries and 2 of delegated checks. Of 16 with two forks, one showed [a gap in the harness](../bugs/two-recovery-seeds.md). The model's exhaustive search passed. Nothing ran with 200 servers.
