# Report expiry, and 33 liveness failures

Of 10,000 simulated elections at 1dc5281, 33 failed a check on a voter's answer.

| Seeds | Cause | Change |
| --- | --- | --- |
| 3, such as 1482 | A falsely reported voter was always seated with invalid dealers. | Lobby |
| 12, such as 547 | P4 included 71 to 278 s in which the harness waited for the election key and no client ran. | P4 counts from the client's start. A new test covers a cast without a key. |
| 12, such as 504 | 33 to 39 exposed voters needed 4 companions each, from 7 bursts of 22. | Above 5 exposed voters a burst, not counting one burst, the check allows one more cast. |
| 3, such as 492 | Two clusters of one voter were aborted, after which a device must stop. | The check verifies both aborts, and allows one more cast. |
| 3, such as 876 | An honest device shared its code with an invalid dealer. | The check exempts that voter once reported. |

## The lobby's fault

Seating restarted the 120 s penalty of every voter who had ever been reported. When the penalties of
an honest voter and an invalid dealer ended, both joined one roster, which dissolved, and both began
again. Three elections repeated this for 900 s.

Each lobby now records when the ledger last reported a voter, and ignores the reports 120 s later.
That alone fixed the three seeds. Its test showed a second fault: an earlier root lobby kept a
dealer's first arrival and ended each new penalty at once, which allowed five dissolves in a row. A
report now deletes that record outside the root, and the test has one dissolve.

Rejected without measuring:

- Restarting the penalty at each report in the root too. Invented clusters could then extend it.
- Remembering a served penalty in the lobby. The root moves every 30 s, and counts saturate at 255.

Absences do not expire in this way, since a subtotal does not name its absent members. A reported
voter with six false absences could still repeat a dealer's penalty; no seed showed it.

The fix first appeared to have no effect, because the copied tree had unchecked `.pyc` files.
