# Outside check of the last changes of 0.6.0

A model that wrote none of the code ran these elections on real processes of one shared machine. This is no expert audit.
Counts and answers were judged, and no latency. Each election had four trustees, of whom three are needed.

No run of the new code lost a receipted ballot or a proven deposit, counted a member twice, or reported a wrong total. Every timely member who stayed was counted, unless the election was cancelled.
One bug is open: at the start of a sudden overload, members who leave after 3 s can get no deposit request ([K620](../bugs/k620-late-deposit-requests.md)).

## Promises and their checks

The [earlier list](outside-check-speed-0.6.md#promises-and-their-checks) still matches the threat model. The documents added these promises after `614ceea9`.
The checks import no product code.

| Promise | Check |
| --- | --- |
| A device deals or makes a fallback only with `f + 1` signatures on its own join (K294) | `check_reserve_proofs`, which is new, and follows [the formats](../../docs/formats.md) alone |
| A deposit survives all servers' disks if one honest trustee has it (K533) | `check_deposits` in `supply_deposits_from_one_trustee`, which is new |
| A connected device sends a deposit again whose shares a recovery lost (K534, K535) | `check_timely_voters` in `restore_deposits_without_shares`, which is new |
| A long queue has enough exclusive deposits for its fallbacks (K469) | The recorded frames: everyone who sent a deposit is counted |
| A malicious server of a bare quorum cannot block a deposit (K436, K531) | `check_timely_voters`, `check_deposits` |
| An HTTP answer behind a shared read barrier is not stale | `check_catch_up`, `check_lookups`, `check_agreement` |

## The whole check

| Commit | Command | Outcome |
| --- | --- | --- |
| `aa8dc218` | `--jobs 14 --seed 1248`, on 18 cores | 49 of 50 scenarios passed, with 23,627 casts. The failure was an [error of the checker](#errors-of-the-tests-fixed). |
| `06c67f01` | `--seed 1248 run_leader_with_every_attack`, after the checker's fix | Passed. |
| `06c67f01` | `--seed 1248 fail_regions_of_200_servers`, on 20 cores | Passed, with 1,472 casts and 1,433 counted. The longest cast took 73 s. Of 61 members who left after 3 s without a receipt, 54 were counted, among them all 41 with a proof. |
| `06c67f01` | `--jobs 16 --seed 1307`, on 20 cores | All 50 passed, with 21,582 casts. The longest cast took 214 s. |

`06c67f01` has the last product change, that of K551. Its runs used a copy from before its last rebase, with the same product and checker.
A wrapper chose the listening ports.

## Further cases, at `65c9e9c1`

The scripts were temporary, and ran on six shared cores. Each ran once, and passed all checks. `check_reserve_proofs` did not exist yet for the first seven.

| Case | Outcome |
| --- | --- |
| The reference ballot. One trustee has the deposits of members who left, and every server's disk is lost after the closing time. Two empty trustees join the recovery. | 42 of 42 counted |
| A mirror restores deposits' entries, whose shares no disk has | 22 of 22 counted |
| Eight servers and the trustees are killed, paused, wiped and restored until the end of the grace, and servers are cut off. 60% of the devices delay each frame by 0.3 to 2.5 s. | 480 counted. Of 97 who left, 54 were, among them all 50 with a proof. |
| The same faults with the reference ballot, `--workers 2`, and a worker killed or stopped every 1.5 s. Two disks are lost in a recovery across the closing time. | 170 of 173 counted. The other three left without a proof. |
| Two recoveries of eight servers, each with three lost disks and a wiped trustee, the second across the closing time | 267 counted. 71 left without a proof, and were not counted. |
| One of five servers is down, and another withholds | 78 of 78 counted, of whom 48 left |
| 1,000 casts in 8 s, on servers that are stopped 60% of the time; half leave after 3 s | 1,000 of 1,000 counted. No long queue formed. |
| 1,600 casts in 12 s, on five servers that run for 8 ms of every 108; half leave after 3 s | All 800 who stayed were counted, and all who sent a deposit. 175 of the others were not, and 146 in a second run at the same product code: K620. |
| The same on new connections | All 800 who stayed were counted, and all who sent a deposit. 552 of the others were not. The one driver process was saturated too, so that number is not the servers' alone. |

As a control, the eighth case ran twice at `614ceea9`. There 262 and 281 members who had sent a deposit stayed uncounted, and in the first run one who had its proof. So it reproduces K469, and shows the fix.
But only 23 and 2 members had neither a request nor a deal there, against 171 and 143 now.

## Browsers

Chromium and Firefox each cast the reference ballot twice in each of three elections, from the built site. A timer stopped every process of the browser 3.0 s after the click, until the result.
Then the tab continued, and a new profile opened the member's link.

| Election | How the ballots were counted | "Your ballot is deposited" after |
| --- | --- | --- |
| Each member alone, at `65c9e9c1` | Four exclusive deposits | 0.21 to 0.25 s |
| Among 2.5, then 9 casts a second, at `65c9e9c1` | Two exclusive deposits, and two peer clusters, one with a fallback | 0.2 to 2.1 s |
| The same at `06c67f01` | One exclusive deposit, one fallback in a set, and two peer clusters, one with a fallback | 0.15 to 2.1 s |

All 12 ballots were counted. Each continued tab said "Your ballot is saved", and each new profile showed the receipt.
The history has no frames of browsers, so `check_tally` and `check_peer_sums` reported those ballots as sent by nobody. Each total equalled the recorded choices plus the browsers'. No other check reported anything.

## Errors of the tests, fixed

- In `run_leader_with_every_attack`, `check_deposits` reported an uncounted depositor. It took every `deposited` frame for a proof. That frame came from the malicious gateway, whose attacks replay other devices' frames.
  No entry listed the voter, who cast 0.6 s before the script moved the clocks past the grace. The device went on to other gateways, and ended with `closed`, which was true.
  The history lacked the frame's content, so the replay is inferred. The check now verifies a malicious server's proof itself, and still takes every frame of an honest server as a proof.
- The malicious gateway's session had no `is_seated`, which a real socket reads. It raised 83 times in that run, so on real processes the attack dropped connections instead of lying on them. It now has the property, and logs no error.

The other errors in the servers' logs were those that their scenarios cause: a replaced process, a rollback, a corrupt log and a failed write.

## Not run

- `recover_200_servers_across_close`, and browsers, workers or the reference ballot with 200 servers.
- Power loss, separate machines, network latency, Safari and phones.
- A test of the connection limit itself (K600), beyond the counts of the overloaded runs; a server that signs only occasional rounds (K550); a stale signer of the reserve (K610); a slow uplink (K551); a malicious trustee.
- The reserve's turnover in heavy traffic, and any load near the planned peak for longer than 12 s.
