# Wrong answers about deposits, additions and records

[The review of trustees](../reviews/trustees-on-real-processes.md) found most of them.

## A lost deposit was still called deposited

**Cause.** The device kept its proof until the next cast. After a recovery or a deletion, the gateway redirected it and it repeated its deposit, which hid the bug
while voting was open. After the grace nothing can be recorded, and the cast still ended with `deposited`.

| Option | Verdict |
| --- | --- |
| A new frame that announces the loss | A recovery restarts the gateway, and the next one does not know that the device has a proof. |
| Withdraw on `deposit_request` only | The first guess. A gateway requests nothing after the grace, while voting is paused, or from a barred key. |
| Withdraw at each reconnection | Every failover and outage would call back members whose deposit is safe. |
| Withdraw on any frame that a gateway with the deposit would not send | Chosen: `Depositor.is_denial`. The protocol is unchanged. |

One server suffices for a withdrawal, since it only asks the member to stay. Its agreement count and the 15 s exception are cleared, so one server cannot bring a stale proof back.
The price: a lagging gateway, or a slow read barrier before a receipt, withdraws a good proof for a moment. A member who has left learns of a loss only by returning, which is why the
text still says to return after five minutes.

Tests: `tests/simulation/test_deleted_deposit.py`, `tests/protocol/test_depositor.py`, and the vectors that the page replays.

## An uncounted deposit was shown as no vote

`/v1/voted` had no value for it, and the record's flags came from a second implementation that knew no deposits. Both now use `compute_voted_flags`, with the flag `UNCOUNTED`.
Such a member counts as a non-voter for reminders, since voting again is the remedy. The closed page says "If you deposited a ballot, it was not counted" to every member
without a receipt. That is true without a look-up, and the final files need no new field.

## Erased shares stayed in the write-ahead log

`secure_delete` zeroes pages in new frames, and a passive checkpoint leaves the old frames in the file. A transaction with an `EraseRange` is now followed by
`wal_checkpoint(TRUNCATE)`, which later commits repeat while a reader blocks it. It runs even if nothing was deleted, which covers a crash between the two steps.
Truncating after every `DeleteRange` would add its fsyncs to each truncation of the ledger. Trustees erase their shares the same way. Free blocks of the file system are not overwritten.

## A page that is reloaded after its deal makes no deposit

This stays. The page never says that the member may leave, and if the cluster fails it asks for the choice again.

| Option | Verdict |
| --- | --- |
| Store the choice under the code, as the Python device does | A browser cannot erase what it wrote. The disk and the code, which the officer also has, would reveal the ballot without any server's key. |
| Deposit the dealt join | The deal erases its remainder, and no two sums may share a join. |
| Store a second join before the deal | Secret as today's stored remainder is. But every cast of the page would compute two ballots before its deal, and one takes 130 to 187 ms for yes/no on a busy machine. Not built or measured. |
| Store it after the deal | The same cost before the confirmation, for which the whole cluster waits. A page that was reloaded before its deal has no choice for it. |

The gain would be one more click saved for a member who reloads in the 2 s before the deposit is requested, and whose cluster then fails.
The vectors "seated request without a choice" and "exclusion after the choice was erased" assert the limit.

## Two persons under one ID got one code

A repeated addition was refused only if the name and the address both differed. Namesakes share a name, and relatives an address, so doubt was resolved toward sharing a code.
Now the code is given again only if both are stated and equal. Refusing all other cases was rejected: a copy of the files must repeat the other's additions before it can add anyone,
and a member without an address would block it forever. So the officer can confirm a doubtful case with `--same-person`. `reissue` has the same check.
`revoke` and `remove` give nobody a code, and are still refused only if the persons clearly differ.

## `verify` said "no faulty item was found" despite lost evidence

Lost evidence was reported from the certificate, which a record without a result does not get. The error of such a record now names it, also for earlier releases' records.
