# When a restored set may take the reserve (K310)

**Problem.** A recovery drops a set that had spent the reserve, and keeps its deposits. The ledger takes them for its reserve, so later members make fallbacks.
A trustee then restores the set, and those fallbacks stay uncounted. The directed test counted 12 of 15, and seed 41000119 lost two voters of a dropped peer subtotal.

The first guess was one cause: a reserve that the ledger only believes in. There are two cases, and they differ in whether the set's sum was released.

## A set that was never released: fixed

A recovery that waits for `t` trustees drops no released set. It also keeps every deposit that `t` trustees have checked, and so all members of a dropped set.
Those trustees check the deposits again as exclusive. Any `t` include an honest confirmer of each released set, who would not. So `t` such checks prove that no sum exists, and a new set can take the deposits.

**The ledger refuses a restoration that would take such deposits, and leave other voters with under ten exclusive ones.** With a set that one absent trustee had confirmed, and three later fallbacks, 15 of 15 are counted instead of 12.
One malicious trustee can no longer spend a checked reserve with a set that nobody confirmed. A refusal creates no sum, so no rule of secrecy changes.

| Option | Why not |
| --- | --- |
| Refuse every restoration with `t` such checks | The trustee who remembers the set refuses the next one, and counts as faulty. Without other voters, that gains nothing. |
| Refuse until `s - t + 1` trustees have checked the members as fallbacks | It needs no earlier checks. But after the grace, those trustees check them as unusable, which deletes the deposits of a released set. |

The rule has three costs. A review found the worst (K468): the trustee who remembers the refused set also refuses the new one. If `s - t` others are then lost for good, 0 of those 15 are counted, where the restoration counted 12.
It cannot confirm both, since any two certificates must share an honest trustee who confirms only one. The rule stays, because the old loss needed only that trustee's return, and the new one also another's permanent loss.

After a waiver, the refused set's other deposits may have been dropped, and then stay dropped: their members can vote again, unlike those with a pending fallback.
And if the `t` trustees stop before they have checked, the ledger cannot tell this case from the next.

The model has the rule, with `k - 1` trustees who deny a released set. Without the rule it fails at seed 130, and with `t - 1` checks it refuses a released set at seed 180.

## A released set, after `--without-trustees`: a permanent limit

Let `S` be the released set, and `R` the uncounted deposits at the close.

1. **Once `S` has returned, `R` needs ten exclusive deposits.** The result minus the sums of `S` and of the other subtotals is the sum of `R`, in whichever sets the ledger counts it.
   Each fallback may be in a peer sum that servers hide or that the recovery dropped. With under ten exclusive deposits, that difference can be under ten ballots. Refusing `S` does not help, since its sum is known anyway.
2. **So later members must deposit exclusively before anyone knows of `S`.** An exclusive device never deals, or its ballot would be in two sums.
3. **That loses them if the trustees never return.** Take twelve members who cast one after the other. If they stay and the trustees are lost, only a peer cluster counts them, so each must make a fallback.
   If they leave and the trustees return at the close, only a set counts them, so ten must be exclusive. At the time of each deposit, both histories look the same to every server and device.

Each rule therefore loses one of the two groups. The operators' guide allows the waiver only "if fewer than `t` trustees can ever return", so the product serves that history.

### The other choice was built

After a recovery, the reserve had only deposits that were new or had `t` exclusive checks. A field of `deposits_recorded` named the deposits that devices repeated, since a dropped set can have those too.

| History after the waiver | With a new reserve | Chosen |
| --- | --- | --- |
| 15 lone members leave, and the trustees return at the close | 15 counted | 0 counted |
| 3 do | 0 | 0 |
| 20 members stay, and no trustee runs | Twelve must deposit exclusively, so the others form no cluster | 20 receipts |

It passed 3,000 seeds of the model. Twelve cases of six fault tests failed, since their members no longer got receipts after a recovery.
Those tests state a promise, that peer clusters go on while the trustees are down, so the design was deleted.

### What is checked

`test_dropped_sets.py` has both histories, and the boundary: nine members after the restoration count nobody further, and ten count everyone.
The simulation excuses a depositor as `reserve_in_dropped_set` only if a recovery without the trustees dropped the last set, and under ten members first cast after its restoration, or after the recovery if it did not return.
