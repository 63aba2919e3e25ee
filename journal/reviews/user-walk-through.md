# Walk-through as a new user

A model followed the officer's, operator's and auditor's guides on one busy 32-core machine, and then
repeated the commands with wrong input. It read the source to diagnose and fix what failed.

## Installation

Each row is a fresh virtual environment outside the checkout. `ruvera demo` ran with no program on
`PATH`, so without Node, and left no process behind.

| Python | Source | Cores | `ruvera demo` |
| --- | --- | --- | --- |
| Debian 12's 3.11.2 | Wheel | 4 | Failed: `[EC: UNKNOWN_GROUP]` |
| Debian 12's 3.11.2, after the fix | Git URL | 2 | 46 s |
| 3.12.1 | Git URL | 4 | 43 s |
| 3.13.0 | Wheel | 4 | 43 s |

Python 3.11.2 rejects `set_ecdh_curve("X25519")`, so no server or client started. The development
environment's Python accepts it, so the tests passed. The call only saves CPU time, and the context now
keeps OpenSSL's default groups if it fails.

## A 12-server election

The election ran on Debian's Python, on loopback, with 3 regions, 100 members and 4 options. The CSV
and the election file had a BOM and CRLF, and the question and one option contained HTML. Each server
had a browser certificate from a test CA in Chromium's trust store, and the page had its own HTTPS
origin. The servers ran as plain processes: the systemd unit and the `ruvera` user were not tested.

| Step | Result |
| --- | --- |
| 12 Chromium pages | One cluster; receipts after 60 s, the lobby's timeout for a small cluster |
| 6 pages and 6 `ruvera vote`; SIGKILL of a waiting page's gateway | One cluster; receipts after 59 s |
| 5 more servers killed, then restarted, one with an empty disk | Resumed within 17 s |
| 19 `ruvera vote`, and one `--resume` after Ctrl-C | One cluster; receipts within 7 s |
| Close | 11 servers reported 30, 6, 4 and 4, the choices that were cast |
| `ruvera verify`, with every server stopped | The export, the page's ZIP and two saved receipts are valid |

No screenshot at 360 or 1,280 px showed overflow or interpreted markup.

## Defects fixed

| Input | Before | Now |
| --- | --- | --- |
| `receipt --code` with another election's code | Used only its index, which is another member's | Checks the key against the roll |
| Options that differ by an invisible character or Unicode normal form | Accepted | Refused |
| Control characters in an option; a question of 3 MB | Accepted | Refused |
| `closes_at` at the end of the year 9999 | Traceback after writing the manifest | Refused |
| `page build` with the inventory's host | Silently built a page that browsers cannot use | Warns; the browser tests rely on such a URL |
| `status` without a leader | "0 of 12 servers are live" while 6 ran | Omits the counts, and says that no ballot can be saved |
| `vote` before opening, after close or without a quorum | "waiting for other voters" | Only after a server accepts the device |
| `--server north-1` | Needed an index, which no command listed | Takes a name or an index |
| TOML syntax error, workbook, missing file, refused connection | Library's message or a misleading hint | Names the line, file or cause |
| Under 10 members; an ID saved as `1.23457E+11` | No remark from `roll check` | A note |
| Translation with a BOM; fingerprint pasted with the page's spaces | Refused | Accepted |

The pages and `page build` now say "Manifest fingerprint". The officer's and auditor's guides had no
installation step.

Ctrl-C in `demo`, `cluster start`, `roll import` and `vote` left no traceback or process, and
`roll import` left no partial file.

## Start-up time

Offline commands imported aiohttp. These are medians of 7 alternating runs.

| Command | Before | After |
| --- | --- | --- |
| `roll check`, 100 members | 0.31 s | 0.18 s |
| `manifest show` | 0.47 s | 0.23 s |
| `verify`, 44 ballots | 0.50 s | 0.43 s |
| `--help`, which imports every command | 0.51 s | 0.52 s |

## Not changed

- Without a quorum, the status page shows "Loading" for 4 to 8 s, the backoff of its search for a
  server that has one.
- `export` retries for 8 s before it reports that every server is down.
- `receipt FILE --code` is offline, so it compares only the voter index.
- `verify` refuses a ZIP archive whose files are inside a directory.

The [second walk-through](second-walk-through.md) fixed the first and the third.
