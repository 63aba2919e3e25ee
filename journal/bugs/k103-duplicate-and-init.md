# K103: a superseded process kept running, and a remedy was refused

Two model testers found both.

**The older process.** Peers send only on their newest connection, so it never received the entry that replaced it. A peer now answers a pre-vote with a superseded nonce
by that committed entry, on each connection. The process exits only if its own key signed it. Tests: `test_old_process_without_rounds_exits_only_on_its_successors_signature` and
`test_superseded_process_is_told_on_its_older_connection`.

**`init`.** After an `init` with the wrong `--data`, status advised another, which a marker file forbade. Now only a vote or a commit in the key directory forbids it.
A key directory of 0.4.0 may have neither although its server signed rounds, so a repeated `init` counts only in a start of all servers.
Test: `test_repeated_or_late_init_needs_all_servers_at_the_first_start`.

**Cost.** A peer sends one entry for each such pre-vote. After a repeated `init`, the first start waits for every server.
