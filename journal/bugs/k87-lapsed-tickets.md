# K87: the first ten to return are seated without the rest

A model tester found it: after 16 s without a network, 9 of 19 voters missed the last roster by under a second.

**Cause.** The root forgot a voter with its ticket, and a returning voter raised no hold.

**Fix.** `LapseWatch` follows each voter who leaves the root uncounted, for any reason, and line 4 waits while one is absent.
The wait is at most 30 s for a voter, 60 s for a roster, and a quarter of the remaining grace. A voter's 30 s do not run while the absences leave
fewer than ten, so a long loss of everyone's network is covered too. The next root gets the list.

We rejected the suggested hold on each return: it misses a roster that forms before the return ([K111](k111-gateway-change.md)), and a
reloading page could extend it. Here a voter who is present delays nobody.

**Test.** `test_reserve_that_lost_its_network_is_not_split`, with three tests of the bounds beside it.

**Cost.** One voter who leaves the lobby for good can delay the last voters by 30 s.
