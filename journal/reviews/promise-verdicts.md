# Where 0.4.0's documents promised less than the brief, or contradicted each other

A model review listed these. [open-work.md](../open-work.md) has each id's tests and reasons.

## Less than the brief

| | The documents allow | Verdict |
| --- | --- | --- |
| 1 | A voter without a receipt is counted. | No fix possible. The commit precedes the receipt, and the last message can always be lost. The voter can fetch the receipt later. |
| 2 | Only `Q - f` signers surely store a ballot. | No fix possible for a malicious signer: no proof of storage binds its future. Open by choice: a quorum of a majority plus `f` would ensure an honest majority, but three regions of four would then have no spare server among 8. The brief's faults are not malicious. |
| 3 | Snapshots, copied data or a repeated `init` lose ballots. | Fixed, except for snapshots of both directories, which no server can detect (K9). |
| 4 | A recovery drops receipts that still verify, and a malicious server can force one. | Fixed while any disk proves them (K52 to K55, K144, K181), and clients say so otherwise (K8). No fix possible without a copy. Forcing: see K25. |
| 5 | Nothing holds beyond `f`, and a restored key counts as malicious. | No fix possible: two quorums share only `2Q - n` servers, and a backup cannot know later signatures (K16). |
| 6 | Elections begun before 0.4.0 need honest servers. | Poisoned keys are fixed. The fork has no fix that keeps issued receipts valid (K17). |
| 7 | A majority of keys decrypts cluster sums, and erasure misses snapshots. | No fix possible: servers that can decrypt the total after a minority's loss can decrypt its terms (K16). A program cannot erase a snapshot. |
| 8 | Exposed voters enter further sums. | Partly fixed (K19). No fix possible for the second sum itself: the brief requires the second vote, and nobody can prove what a silent device released. |
| 9 | There is no minimum tally. | No fix possible: the tally must equal the sum of the stored subtotals (K18). |
| 10 | Trusted registrar, officer and client; coercion; timing; a public turnout. | The order of operations is fixed, and integer timing is open (K20). No fix possible for the rest: whoever issues a code can use it, a client sees the choice, and checking "counted once" needs the indexes. |
| 11 | `no_receipt` leaves the outcome unknown. | No fix possible while no quorum answers. Voting again is safe. K44 and K71 are fixed. |
| 12 | Ten must be online together. | No fix possible: the brief forbids smaller subtotals. Avoidable parts are fixed or open as K1 to K4, K88, K95 and K182. |
| 13 | Malicious servers delay voters and cost votes, and floods are not limited. | Partly fixed, and open (K21 to K23, K26 to K28, K32, K40). |
| 14 | Voting needs `Q`, a cold start three quarters, and a rejoin a quorum of others. | The safe rules stand: with fewer, a stale or malicious server forks the ledger (K7). The brief allows the refusal. |
| 15 | There may be no result. | A dropped close is fixed (K10, K147, K156). No fix possible once too many keys are lost, since fewer must not decrypt. |
| 16 | Lost evidence, unproved status, and one verifier. | Evidence is fixed for every loss that the ledger survives (K12), and stale status too (K99). Open: the pages do not prove the result, and no second verifier exists; both would be new features. |
| 17 | Modified or slow-clocked clients begin in the grace. | Slow clocks are fixed once a server has answered (K69, K91). No fix possible for a modified client, which equals one that began in time while offline (K29). |
| 18 | Clusters are formed on arrival, with threshold shares. | No fix possible: a fixed cluster's members are not online together within 5 minutes. See [protocol-departures.md](../decisions/protocol-departures.md). |

## Contradictions

| | Claims | Verdict |
| --- | --- | --- |
| 1 | A recovery keeps the commits of any reachable server, or only of one that started first. | The stronger one holds if a key directory records the commit: the recovery waits for every server (K181). Otherwise nobody knows of the commit before its holder runs. |
| 2 | Replays cannot keep a voter from voting, or can cost the vote. | Open (K27). |
| 3 | No malicious refusal ends a viable cast, or one does after 265 s. | Fixed (K24). |
| 4 | A restart is always safe, or is to be avoided without a spare server. | The rejoin rule stands (K7). A restart loses no data but can pause voting, as the unit file now says. |
| 5 | `/healthz` is always 200, or waits and is reset. | Open (K40): under overload a connection is refused before its path is known. Every answer is 200. |
| 6 | All servers suffice for a cold start, or only with under a majority empty. | The safe rule stands, since an empty majority may have held a commit alone. The guide now says so. |
| 7 | A restored key "can count" or "counts" as malicious. | It counts, as both now say. No fix possible with `f = 0`: see 5 above. |
| 8 | 0.4.0 continues every running election, and certificates are identical. | Upgrades of 0.3.0 after the grace stay refused, since its close has another form. Certificates of one release, with the same languages and evidence, are identical. The changelog's upgrade table has both. |
| 9 | The officer can amend any uncounted member, or no reserved one. | `voter_reserved` stands: attesters check the key that was current at the opening. The command waits until the cluster has ended. |
