# K146: errors at a server's start were not JSON

Model testers saw plain `Error:` lines for a corrupt or full disk.

**Cause.** The general handler of all commands printed them. **Fix.** `ruvera server` logs them as `critical`. Before its files are loaded, `server` is empty. Wrong options still print the usage.

**Tests.** `test_corrupt_database_stops_the_server_with_one_line` and `test_missing_roll_stops_the_server_with_a_json_line`.

**Cost.** A program that searched a server's output for `Error:` must read the JSON line.
