# K36: one server's word on the schedule

**Found.** A model's reviews of 0.4.0, by reading. One server could keep a page on "not open", overstate the closing time on the code
screen, keep a status page from the result, and end `ruvera status` with a 4xx.

**Cause.** Each client stayed with the first server that answered.

**Fix.** After the opening time, a device that is still refused leaves its gateway at the next heartbeat. A changed closing time needs `f +
1` servers, once for each page. After the manifest's closing time, the status page asks a random server each time. A refused status request
counts as no answer.

**Test.** `test_device_leaves_a_gateway_that_withholds_the_opening`, `schedule.test.ts`, "does not keep asking a server" in
`status-page.test.ts`, and `test_refused_status_request_causes_failover`.

**Cost.** `f + 1` more requests for each page after an extension, and a handshake for each refresh of the status page after the closing
time.
