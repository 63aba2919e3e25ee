# K195: the grace's last root seats before every ticket has arrived

- **Found by** a model, in attack seed 930197 at 52c387d.
- **Cause.** A malicious root dropped its tickets, and so handed none over. Its successor seated 16 voters after 1.3 s, as the grace ended. Gateways repeat tickets every 3 s, and the 17th came too late.
- **Open**, with no attempt. Gateways could repeat their tickets whenever the root moves in the grace.
- **Test.** `test_last_root_of_the_grace_waits_for_every_ticket` in `tests/simulation/test_omission_watch.py` is expected to fail.
