# K238: a restarted root seats a stalled cluster's companions

- **Found by** a model tester, on real processes. After a restart, 40 of 60 waiting voters were seated alone, and 6 of 11 survivors stayed uncounted.
- **Cause.** A new process dated each replayed cluster at its own start. [K196's fix](k196-old-cast-abort.md) keeps clusters open for longer, which made that likelier.
- **Fix.** Every cluster that is open when a server becomes ready counts as stalled at once.
- **Test.** `test_restarted_root_keeps_the_companions_of_a_stalled_cluster`.
- **Cost.** After a restart, the reserve is larger until those clusters end. A restarted leader still counts their 150 s anew, so their members may have to vote again.
