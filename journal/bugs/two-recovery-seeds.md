# Two seeds of the recovery simulations

Neither is a fault of a rollback or a recovery.

| Seed | Showed as | Trace |
| --- | --- | --- |
| Rollback 716203, at 10d8acba | Voter 2 got a deposit, and the test expects a receipt | It precedes the first rollback. That voter drew the maximum round trip of 600 ms. Its cluster of twelve opened after 2.6 s, and committed without it 1.7 s later. Nobody else voted, so its proven deposit waited for the close, as promised. The step at which the coordinator dropped it was not traced. The seed passes today, with other random draws. |
| Fork 810003, also before K810's fix | `ForkError` | Two of three servers recovered with a named root, and the operators had not emptied the third. It exited with the documented remedy, which the harness did not follow. It now gives such a server an empty directory, after the monitor's check. |
