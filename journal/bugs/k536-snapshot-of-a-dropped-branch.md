# K536: the monitor took a dropped branch for new commits

Seed 46041367 of `trustees`, on e8f2d389, reported "leader 0 lacks committed entries". **The product was right.**

After a recovery, the ledger had 61 entries. Server 4 restarted on a disk with the dropped branch, and loaded a snapshot. That publishes only some entries, and the first one of that branch had index 96.
The monitor recognized a dropped branch only by an appended entry, or by one that contradicts the ledger. It therefore added entries 61 to 96 to its own ledger, which the leader then seemed to lack.

It now also recognizes an entry beyond the ledger. The conditions are unchanged: a finished recovery dropped that very entry at that index, and the server is still loading its disk.
The server must still halt, which the directed test requires.
