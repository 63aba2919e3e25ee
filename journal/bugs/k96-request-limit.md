# K96: only a connection's first request was limited

- **Found by** two model testers of 0.4.0. Four connections added 269 MiB.
- **Cause.** The router's check ended when it handed the connection to aiohttp, which queues 32 requests of up to 1 MB.
- **Fix.** `ReaderConnection` stays between the transport and aiohttp. It holds at most 16 KiB of unanswered requests, and has one parsed at a time.
  Closing connections now count toward the limit of 512. The lowest allowed aiohttp is the tested one, 3.14.5.
- **Rejected.** aiohttp's header limits multiply, so no setting allows one 16 KiB request and bounds 32. A byte count alone allows thousands of parsed tiny headers.
- **Test.** `tests/server/test_request_limits.py`. In the reproductions, four connections now add 1 MiB, and 400 add 1 MB.
- **Cost.** A client that pipelines over 16 KiB is disconnected.
- **Measured** by a model tester at d33b2dd: one server on one core under a data limit of 512 MiB, with 512 connections in each of a dozen hostile workloads, while 60 voters cast.
  Apart from [K132](k132-connect-body.md), the peaks were 310 MiB, 38% of the core and 571 descriptors, with no log output. Unread responses held another 185 MiB in the kernel.
