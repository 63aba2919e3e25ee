# K183: an upgraded election with a long ledger stored no opening

- **Found by** a model tester, by reading. We reproduced it in simulation with 5,000 entries. A recovery from empty logs would then make a new election key, as in K39.
- **Cause.** The excerpt ended at the latest checkpoint, and holds at most 4,096 entries.
- **Fix.** It ends at a stored checkpoint within 2,048 entries of the opening. There is no cost.
- **Test.** `test_upgrade_of_a_long_ledger_stores_the_opening` in `tests/node/test_recovered_close.py` failed before.
