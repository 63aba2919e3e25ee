# Deployment tools

**Problem.** Release 0.5.0 needed 21 manual steps for each server, a hand-written scrape configuration, and gave the officer no
way to see before the opening that a certificate, a clock, a trustee or the uploaded page was wrong.

## Ansible

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Inventory | `ruvera deployment hosts`, which requires one operator | An inventory plugin needs an `ansible.cfg`, and repeats the inventory's validation. A default of all servers would make one control node the operator of all. |
| Second election | A directory for each election, and one unit | Renaming at retirement fails on a mount point, which an encrypted key volume is. A unit for each election lets two compete for the port after a reboot. |
| When to run `init` | While a marker from the key generation exists | "If the data directory is empty" would initialize a server that lost its disk. The key directory's own marker is missing from a backup taken before the first start. |
| Retirement | Erase, then stop | Stopping first lets a wrong proof take every server down during the vote. A variable for `--cancelled` would skip the confirmation on all hosts at once. |
| Changed unit | A message | A handler restarts all of an operator's servers together. |
| Test | A mock `systemctl` on `PATH` | A second service manager in the role would test a path that no operator uses. |

## The check

- **Trustees** have no open port, and without a key part they write nothing to the ledger before the first deposit. A heartbeat entry would grow the
  ledger. Each already sends an authenticated request to every server every 5 s, so a server publishes the age of the last one. It forgets that at a restart.
  A stopped trustee is only a warning, because a small election needs trustees only after the close.
- **Backups** need no new message: a trustee deals only after `prove-backup`.
- **Clocks** are compared on an open connection, as an interval. Only an interval wholly beyond 2 s is an error, so a slow link gives "unknown".
- **The page** is compared with a local build. Rebuilding from the published translations would accept altered texts. The servers' browser URLs come from that
  build, because `--server-url` can override the manifest's.

## Monitoring

One job with all certificates in one `ca_file` keeps the job name of the alert rules. Prometheus checks each host name, so a server can answer only for another
on the same host. The package links to the files in `deploy/`, so that a wheel has them and their documented paths remain.

## Measurements and mistakes

- The check took 2.7 to 2.9 s, nearly all CPU, on 200 mock servers on loopback with browser URLs and a limit of 256 file descriptors. With 50 of them silent it took 12.6 s.
- `ruvera_python` was first `python3`. A run with a real wheel, and keys generated as `nobody` through `su`, failed: root's `PATH` led to an interpreter under `/root`.
  With `/usr/bin/python3` it passed, and a second run changed nothing.
- The first version passed an election that had already ended.
