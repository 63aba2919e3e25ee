# Second walk-through: other browsers, systemd and saved files

A model repeated the guides with mistakes, on 3 cores of a busy 32-core machine. Times are single runs
unless a range is given.

## WebKit could not vote

In WebKitGTK 2.50.6, release 0.1.0 told every member "This browser cannot encrypt a ballot". That engine
rejects a PKCS #8 Ed25519 or X25519 key whose seed starts with a zero byte: all 28 failures among 6,000
random seeds had one. The support probe used an all-zero seed.

| Option | Result |
| --- | --- |
| Change only the probe's seed | Not tried: one voting code in 256 would still never work |
| JWK without the public key, or with a wrong one | `DataError` in 2,000 of 2,000 imports |
| Set a bit that X25519 clamps | Correct in 2,000 of 2,000, but Ed25519 hashes its seed |
| JWK with the public key from noble, for such seeds only (chosen) | A JWK's signatures equal libsodium's in 2,000 of 2,000; 6 KB more with gzip |

After the fix, WebKitGTK got a receipt for 9 of 9 ballots and Firefox 153 for 6 of 6, with 3 and 8
options. Each browser's ballots included a reload during the cast and a code with such a seed. They ran
through WebDriver against `ruvera page serve`; the test suite still has only Chromium. Safari uses
another cryptography library than WebKitGTK, and remains untested.

With Ed25519, X25519, `crypto.subtle`, Web Locks or IndexedDB removed from Chromium's worker, the page
already reported an unsupported browser or unusable storage before the ballot. These are now tests.

## The systemd unit

`systemd-analyze verify` (252) prints nothing, and `security` rates the unit 4.2, "OK". After the guide's
installation, the unit's `ExecStart` ran as the user `ruvera`, joined a 3-server election and exited with
0 on SIGTERM. Under `strace` it wrote only in `/var/lib/ruvera` and opened only `AF_INET` and `AF_UNIX`
sockets, which the unit allows. systemd itself has not run the unit.

## Defects fixed

| Case | Before | Now |
| --- | --- | --- |
| Status page, 1 of 3 servers up (3 alternating runs) | "Loading" for 5.1 to 6.6 s | 1.2 to 1.3 s. One second is deliberate, so that an isolated server shows no false outage |
| `status` answered by an isolated server | Reported an outage | Searches up to 5 s for a server with a quorum |
| `receipt FILE --code`, code of another election | Accepted if the index matched | Checked against the local or a server's roll |
| Question with several paragraphs | One bold heading without line breaks | A heading, then the text; each line in its own direction |
| Regions `north`, `North ` and `NORTH` with 3 of 5 servers | Three regions, no warning | Refused |
| SIGTERM or SIGHUP in `roll import` | Left a partial codes file | Removes it |
| Traces and faults with semicolons, tabs, blank rows, other columns or header case | 7 ordinary forms refused | Same rows as the clean file |
| 3 GB file as election file, manifest or trace | Refused after 20.8, 2.6 and 10.8 s | 0.5, 0.4 and 1.1 s |
| `blank_option = true`, `Question =`, `20%` | The library's message | Also the keys or a valid line |
| Public key file with a BOM; `secret-keys.json` sent instead | "malformed" | Accepted; told to generate new keys |
| `--host 192.0.2.300` | Accepted as a DNS name | Refused |
| Key directory at the root of a volume | `lost+found` made it "not empty" | Accepted |
| Question with a character that the terminal's encoding lacks | Traceback | Escaped |

Reading a whole trace of 400,000 voters takes 2.0 to 2.7 s (before: 2.3 to 2.4 s). One shard of 50 takes
0.4 to 0.6 s (0.3 s).

## A roll of 2,000,000

| `roll check` | `roll import` | `roll lookup` | `manifest create` | `page build` | `init` |
| --- | --- | --- | --- | --- | --- |
| 15 s | 54 s | 4.1 s | 5.0 s | 0.8 s | 1.0 s |

## Not changed

- A trace with decimal commas is refused with its line and value, because `1,200` is ambiguous.
- A code pasted with a trailing `.` or `>` is reported as having 29 letters and digits.
- The result card does not say that the tie rule decided. A new message would invalidate every
  translation file of 0.1.0.
- With neither `roll.bin` nor a server, `receipt FILE --code` compares only the index, and says so.
