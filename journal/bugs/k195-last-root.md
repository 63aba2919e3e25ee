# K195: the grace's last root seats before every ticket has arrived

- **Found by** a model, in attack seed 930197 at 52c387d.
- **Cause.** A malicious root dropped its tickets, and so handed none over. Its successor seated 16 voters after 1.3 s, as the grace ended. Gateways repeat tickets every 3 s, and the 17th came too late.
- **Fix.** Outside heavy traffic, a gateway repeats its tickets as soon as the root moves. A new root already waited 0.5 s before a last roster.
- **First attempt.** We did so only in the grace. In seed 1101157, a new root then seated later voters ahead of one whose ticket had not arrived.
- **Cost.** At most one more ticket for each waiting voter and turn, and these reach the new root together.
- **Test.** `test_last_root_of_the_grace_waits_for_every_ticket` in `tests/simulation/test_omission_watch.py`.
