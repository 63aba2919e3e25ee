# An election from the guides: postal votes, cancelling and the trustees' key part

A model that wrote none of the code read only the README and `docs/`, and acted as the officer, operators and trustees of a cooperative.
Each election had 60 members, the four questions of `examples/annual-meeting.toml` (but for G), five servers of one operator, and four trustees with a key part.
All ran on loopback, on four shared cores, with a grace of 10 to 30 s. Each was run once.

**No count was wrong, and no data was lost.** No step needed a script; shell loops only repeated commands, and Playwright clicked in Chromium.

## Elections

| Election | What was done | Outcome |
| --- | --- | --- |
| A | `deployment check` before the key, which named the missing trustees. 60 invitations, a reminder and 5 reissues by `ruvera mail` to aiosmtpd. 26 members deposited by command and left. One did so in Chromium, which closed 3 s after the cast, and got the receipt from the link after the close. 6 encrypted paper ballots. Certificate, and erasure of one server's and one trustee's keys. | All 16 counts equal the ballots. |
| B | 17 deposits, and 13 public paper ballots of 15 postal voters | All 16 counts equal the ballots. |
| C | 12 deposits, then a cancellation, its certificate, and erasure of one server's and one trustee's keys | Nothing was decrypted. |
| D | 3 deposits and 12 paper ballots | The paper ballots alone count, as documented. |
| E | 12 deposits and a cancellation | Nothing was decrypted. |
| F | 3 deposits and 6 paper ballots | Nothing counts, and the result gives both numbers. |
| G | After the fixes: a passing `deployment check`, and 13 motions with 7 of 26 candidates. 10 deposits by command, and one in Chromium as in A. The operators waived the paper ballots. | All 65 counts equal the ballots. |

## Attempts to get a wrong answer

| Attempt | What happened |
| --- | --- |
| Eight members vote, 0.45 s apart, while one command marks them all (B) | Five were deposited and listed, and three marked and refused. Nobody was both. |
| A reissue after a mark (A) | The old code was refused, and the new one counted. |
| `postal check` and `count` with a member who voted online (A) | Refused by name |
| Totals that are too high, too low, negative or incomplete, that combine the blank vote with candidates, or exceed the listed voters (A, B) | Refused |
| Two `postal count` commands at once, with different totals (B) | One committed, and the other said so. |
| All data directories restored from before `postal count`, a recovery without trustees, then other totals (B) | The close came back, and the second totals were refused. |
| Three approvals of the waiver, the officer's totals, then a fourth approval (A) | The totals count. |
| A recovery between the trustees' confirmations, and a trustee restored from the backup (A) | The same closing root, and the right result |
| A recovery that drops the marks and three approvals to cancel (D) | A marked member could not deposit during the pause. The marks were restored, and the approvals were void. |
| Three approvals, a withdrawal, the same request, and a fourth approval (C) | 1 of 4 |
| SIGKILL of all servers between approvals, and the last approval about a second before the grace ends (C) | Cancelled |
| The last approval after the grace (D) | Refused; the election was counted. |
| All data directories restored from before the cancellation, and a recovery without trustees (E) | Still cancelled |
| HTML, format fields and a formula as the reason (C) | Plain text in the status page, the certificate and the commands. Escape sequences, a direction override and invalid UTF-8 were refused. |
| Postal lists that are empty, or have no header, a duplicate, a non-member, only addresses, or a byte order mark with CRLF (A) | The last was read, and the others refused with the cause. |
| Keys or a proof of another election (A, C) | Refused |

## Fixed

| Find | Fix |
| --- | --- |
| `postal mark` disabled every code in a list with the column `channel`, also in the rows `online`, without asking. Each needs a reissue to undo. The guide says that the file is read like the member list, which needs a statement. | `postal mark`, `check` and `count` need `--eligible` for a list with other columns. |
| In an installation without `pyeclib`, the servers started and took deposits. Two of five exited after the first subtotal, which stopped the close. Installing it and restarting lost nothing. | A server refuses to start. |
| After a cancellation, a trustee said "the election is closed with 0 ballots". | It says that the election is cancelled. |
| While the close waited for the paper ballots, which can take days, a trustee said only "keep this running". | It names that wait. |
| A negative or fractional total was reported "at `$.question[...][...]`". | The error names the question and the option. |
| `ruvera status` said "Grace: ended ..., with 0 ballots" above a turnout of 27. | It says which ballots it means. |
| The postal guide called `postal mark` safe to repeat, but the same `--output` is refused. It advised `postal.csv` for zero envelopes, which is refused if a listed member voted online. | The guide |
| No guide showed `ruvera receipt --code`, although a member knows no voter index. The officer's guide built the site "once the servers run", before the trustees have made the key. `deployment check` refuses the URL of `page serve`. | The guides |

## Fixed later

| Find | Fix |
| --- | --- |
| A depositor is told to vote again after five minutes without a receipt. In A, all 27 receipts came only after the close. | That instruction is a promise, and stays. The page and the command add that a receipt can take until after the close. |
| While the close waited for paper, `ruvera status` said "a set needs 7 more ballots". During the key generation it said "0 uncounted". | It says "too few for a set", and omits the line before the key. |
| If under ten paper ballots stayed uncounted, the trustees confirmed "0 paper ballots". | They confirm the number, and that it is too few. |
| `amend reissue` did not say that it had cleared a mark. | It does. |
| A mistyped ID in `postal mark` marked another member. | A row's name must have all words of the member's, or the reverse. |
| After a recovery that dropped marks, `postal check` advised removing those members. | It advises `amend resume`. |
| A trustee that could not connect printed `<ssl.SSLContext object at ...>`. | It prints the cause, as the other commands do. |
| The operator's guide started a server only through systemd. | The guide |

## Not tried

A page on HTTPS, and so the check of a published page; SMTP with TLS; peer clusters beside postal marks.
