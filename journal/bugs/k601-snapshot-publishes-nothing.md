# K601: the monitor missed a dropped branch that a snapshot covered

Seed 46071323 of `trustees` reported "P1: server 0 halted outside a recovery".

**Cause.** After a recovery, a fault started server 0 on a disk of the dropped branch. It had 60 committed entries, of which the recovery had dropped the last 22, and no `recovered` entry.
The server was right to halt. The monitor learned of dropped commits only from the entries that a server replays or publishes, and this disk's snapshot published none of those 22.
K536 was the same gap, for a snapshot that published a later one.

**Fix, in the monitor.** At each start it reads the disk's last committed entry, and allows a halt if a recovery has dropped that entry. A dropped entry that the disk has not committed still excuses nothing.
The directed test fails without the fix, and the seed passes with it.
