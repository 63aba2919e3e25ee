# K132: a CONNECT request defeated the limit of 16 KiB

- **Found by** a model tester of the fix of K96. 512 connections took a server from 80 to 1,282 MiB.
- **Cause.** `ReaderConnection` forwarded `Content-Length` bytes as a body. aiohttp gives CONNECT none, and parsed them as 30 requests, so the two were out of step.
- **Fix.** CONNECT aborts the connection.
- **Test.** `test_body_of_a_connect_request_is_not_parsed_as_requests` in `tests/server/test_request_limits.py`.
- **Rerun.** The same workload now peaks at 97 MiB, and 60 of 60 casts got a receipt.
- **Cost.** A CONNECT request gets no error response.
