# The manual against the product

Before release 0.6.0, a model that wrote none of the product followed the README and the guides as a new user. It used a wheel in a new environment outside
the checkout, real processes on loopback, and two cores. This is no expert audit.

## What ran

| Guide | Run | Outcome |
| --- | --- | --- |
| README | `ruvera demo` from the wheel and from a local git URL; `demo --interactive` up to its links | 70 and 74 s; all promises held. `make demo` in a new clone also passed |
| Officer | The examples as shipped. Then 50 members and `annual-meeting.toml` on five servers of one operator: import, manifest, amendments, helpdesk, result, export, certificate | All four questions had the expected counts |
| Trustee, key part, mirror | Four trustees with a key part: backups, the run, three confirmations, erasure. A mirror, and the export from its directory | As written |
| Mail | aiosmtpd with STARTTLS, which deferred one address and rejected another: preview, test, invitation, reissue, reminder, recovery, cancellation | The deferred message followed after 10 s; two members got letters |
| Postal votes | Marks with one depositor among them, a reissue, three encrypted paper ballots. In another election, a waiver | As written, but for finding 3 |
| Deployment, cancelling | The three playbooks on local directories, with the wheel really installed and a mock of `systemctl`. Request, approval, withdrawal, cancellation, retirement with its proof | As written, but for finding 2 |
| Browser certificates, the check | A private authority in `SSL_CERT_FILE`, `browser_url`, and the site on a local HTTPS host. `promtool` on the monitoring files | It passed, and failed for one added byte in the page |
| Abandonment | Both trustees left off, with 12 deposits; `abandon officer` | The deposits were abandoned after the ten minutes |
| Operator | Two of three data directories deleted and the third server left off; `recover` with the trustees' copies, and `amend resume` | All 20 receipted ballots returned |
| Client, HTTP API, auditor | Prompts and options, Ctrl-C after a deposit, the library example, both `jq` examples, `verify`, `export --data` | As written |
| Simulation | The example with a killed leader; `cluster start`; a fleet of four servers, with its merge and windows | All promises held |

Not run: `make test`; systemd, SSH and `useradd`; the pages in a browser; Prometheus and Grafana; `abandon operator`; a rollback; `fleet_host.sh`.

Files as people save them, each changed in one way:

| File | Variants | Same result | The others |
| --- | --- | --- | --- |
| Member list | 48 | 28 | 14 changed a name or an address, and so the digest; one added a column, with a note; five were refused with their cause |
| Election file | 34 | 22 | Three changed the organization's text; nine were refused with their cause, two of them for an offset that contradicts `time_zone` |
| Inventory | 26 | 18 | Eight were refused with their cause. So is an operator in two spellings |
| Postal list | 47 | 34 | 13 were refused with their cause: seven for another member's name, and one for a further column without `--eligible` |

None was misread, and none crashed. A script also compared each command, option, path and identifier of the documents with the product, and all links and anchors.

## Findings

Nothing lost data or gave a wrong count.

1. **K450.** Three messages told trustees to run `ruvera trustee`, which only prints help. They name `ruvera trustee run`.
2. **K451.** After a withdrawal, `cancel withdraw` printed "No cancellation is requested", as if it had found none. It confirms the withdrawal.
3. `postal count` refuses until the last deposits are counted, although trustees already say that the close waits for the officer. The guide omitted that.
4. The demo's p99 is 35 s, because the reserve's dozen members are over 1% of its voters. The simulation page now explains it.
5. `formats.md` listed roster rows that no server stores, and the lobby's page omitted the rosters of 24.
6. A server that is killed within 4 s of the result has no checkpoint of it, so `export --data` leaves the result unconfirmed. The auditor's guide states that time.

Fixed later: a restarted trustee said "Generating the election key" until it followed the ledger again, and `fleet merge` printed P2's whole sentence,
although a fleet run reads no server's files.

## The changelog

It had 7,900 words, and has about 3,400. The options of every command, the format table, the metrics, the HTTP types and the library's signatures were compared with
0.5.0 (f6776e8). No option and no metric was removed. These steps were missing: 1.5 kB of disk instead of 1 kB, the new blockers, the cold start's wait for trustees, the workers' own metrics,
amendments of depositors, a repeated `--choice`, the flag 3 of `/v1/voted`, short pages of `/v1/amendments`, the smaller limit of a device's message, and the grace of `fleet stamp`.

The lists of fixes are gone. So are the steps for running upgrades and old wire versions, since this release runs no earlier election.

## The fixtures

The generator wrote one question, deposits, sets, the trustees' directories and the appended log. It now adds mail progress to the open election, and a meeting with two questions in two
languages, a key part, a mirror, fragments, amendments and postal marks. That is stored during voting, and continued twice: to a result with encrypted paper ballots, and to a cancellation.
The tests restart all processes on these directories, resume all 92 stored devices, and finish the open meeting. That also passed over an hour after its closing time, when the grace ends by its longest pause.

Two first attempts failed, both in the generator: it signed the paper totals before the last set (finding 3), and killed the servers before their last checkpoint (finding 6).
