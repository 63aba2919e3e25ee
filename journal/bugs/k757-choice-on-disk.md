# K757: the choice stayed on disk after a second vote, or after failed writes

A model tester found both with `ruvera vote`. Afterwards, `state.bin` and the code yielded the choice.

**Cause.** Only the proof of the cast's own deposit erased the choice, but after a second vote the ledger proves the first deposit. And the store could erase only by writing a new file, which a full disk refuses.

**Fix.**

- After every frame, both devices check one condition: a deposit is proven, and the device can never deal. They then erase the choice and the attempt's secrets. A proof in a Welcome counts too.
- A recovery can still drop the proven deposit. So the device first makes the cast's own deposit, and stores it unsent. Only erasing would have lost the vote of a member who stays. Keeping the choice in memory would not survive a restart.
- If the write that erases the choice fails, the Python client truncates the file, and then repeats the write in the freed space. An empty file loads as an exposed device, which only deposits.
- `ruvera receipt` erases the choice of an interrupted cast once the voter is counted, or the election has a result or is cancelled.
- After a failed write, the page tried no further one. It now tries to store each state that has no secret.

**Tests.** `tests/protocol/test_depositor.py::test_proof_of_an_earlier_deposit_erases_the_new_choice`, `tests/client/test_slow_storage.py::test_failed_writes_leave_no_choice_after_the_receipt`, and their counterparts in `web/tests/unit/deposit.test.ts` and `voter.test.ts`.

**Cost.** A second vote computes a deposit that is usually never sent. A truncation loses the stored deposits and receipt, if the repeated write fails too.

**Limit.** A disk that refuses even a truncation, or that finishes no write within 10 s of the command's end, keeps the choice. The command then warns that it cannot save the state.
