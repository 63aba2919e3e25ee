# K532, K533: two seeds after a recovery

Both reproduce on 614ceea9 with `--scenario trustees --ballot bounded`. The fix of K533 changes every seed's timing.

## K533: a deposit that only some trustees had fetched (seed 45002426)

There are four trustees, `t` is 3, and trustee 3 is malicious.

| Time (s) | Event |
| --- | --- |
| Until 32.3 | The ledger records six deposits that trustee 1 does not get. Trustees 0, 2 and 3 fetch their shares. |
| 32.3 | All servers return to backups without those deposits. |
| 47.5 | The trustees restore the ledger, which names them. No party has the shares for trustee 1 any more. |
| 54.1 | Trustee 3 checks all exclusive deposits as fallbacks. |
| 103.7 | The grace ends. Trustees 0, 1 and 2 cannot use every deposit, and any three with trustee 3 have no exclusive one. |
| 365.2 | Trustee 1 reports the six as unusable. One such check deletes nothing, so all 48 deposits wait for an abandonment. |

**Cause.** Each trustee fetched only its own share. A loss on the servers therefore left a deposit usable for some honest trustees, and not for others.
The rules assume that the honest ones agree. The same cause had three more effects:

- A deposit that fewer than `t` trustees had fetched was lost, although one of them had restored its ledger entry.
- Two honest trustees who lacked different deposits blocked the last set without any faulty one.
- A wiped trustee could not release a restored set, or any set whose deposits the servers had lost.

**Fix.** A trustee stores the whole deposit, after checking each encrypted share against its signed digest. Every 5 s, it asks each server which waiting deposits it lacks, and uploads them.
So either all honest trustees get a deposit, or none does. The stored public part without shares is deleted, on servers and on trustees.

| Option | Why not |
| --- | --- |
| Keep the limit, and have the scenario abandon | It loses six deposits that had proofs, and needs the officer and ten minutes. |
| Drop the blocking deposits once all trustees have checked | It loses the same six, and a silent trustee prevents it. |
| Let one group of `t` vouch for usability, and another for exclusivity | It changes stored verdicts, and a silent trustee prevents it too. |

**Secrecy.** A trustee now has the other trustees' ciphertexts, as every server does. Reading a deposit still needs `k` trustees' keys and the election key.
It uploads only deposits that its ledger has as waiting, and erases them at the result.

**Cost.** By the sizes in [deposits](../decisions/deposits.md), a trustee fetches and stores 1,300 instead of 1,050 bytes for a yes/no deposit with four trustees, and 24 instead of 13 kB for 52 slots with seven.
While any deposit waits, it sends one more small request to each server every 5 s. Neither was measured on real processes.

## K532: a postal mark excludes a restoration (seed 45001759)

**The product was right.** The operators waived the trustees, and the recovery dropped a confirmed set with all its 20 deposits. At 92.3 s, just after the resumption, the officer marked
member 20 as a postal voter. The trustees learned of the recovery at 101.6 s. The set would have given that member a second ballot, so the ledger refuses it.

The monitor accepted a member who was counted, was exposed or had another deposit, but not one whose code was withdrawn.
A trustee who runs at the resumption precedes the mark, and the directed test has both orders.
