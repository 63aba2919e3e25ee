# K58, the command's part: `amend extend` waited for one silent server

- **Found by** a model tester of 0.4.0. The servers returned and closed, while the command still waited for a paused one.
- **Cause.** A read asked each server once, and then waited 30 s for the silent one.
- **Fix.** Each wait for an answer ends after 10 s, and the next attempt asks all servers again. The extension takes no lock, restores other amendments only afterwards, and outlasts a recovery. With a scripted silent region, it was submitted within 11 s in 8 runs each of 16 and 200 servers.
- **Rejected.** One timeout of 3 s for the whole read: two silent servers, or a long list of amendments, would exceed it every time.
- **Test.** `tests/client/test_amendment_submission.py`.
- **Cost.** A page of up to 1,000 amendments, about 300 kB, must arrive within 10 s.
