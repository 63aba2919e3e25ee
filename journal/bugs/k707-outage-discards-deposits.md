# K707: running gateways discarded deposits in an outage

A model tester found it on real processes. Two of five servers were paused for 45 s, and 94 of 340 deposits that only the other three had received stayed uncounted. K714's seed has the same cause, with two malicious leaders in turn.

**Cause.** The recorder dropped a batch after 20 s, and expected the device to repeat it. That also made the gateway seem uncongested, so it released more deposits into the outage.
Two siblings had the same effect: a full recorder silently ignored a deposit, and a rejected entry ended its batch.

**Fix.** The recorder drops a deposit only because of the committed ledger: an entry has recorded or skipped it, the voter is counted, has another deposit or another key, or the grace has ended.
A rejected batch returns to the queue. An overdue one is only rebuilt without such deposits, since one of them can make holders refuse all.
The recorder accepts every deposit that was requested. While it has 40 batches, the gateway requests none, so the member has no proof and is asked to stay.

**Tests.** The first three of `tests/simulation/test_deposit_ownership.py`.

**Cost.** In an outage, a gateway repeats up to four uploads every 8 s for as long as it lasts. A full gateway can exceed its limit by the requests that are outstanding, which is at most one for each session.

## A write discarded an unread deposit

After that fix, one run of the tester's script still lost 3 of 149 deposits, which never reached the ledger.

**Cause.** A device that leaves resets its connection. If a stalled server then wrote a heartbeat or a redirect before it read, the write failed, and the transport closed the socket with the deposit still in its receive queue.
The simulation has no such socket. This loss repeats on real sockets, but that run's log cannot show that it explains those three.

**Fix.** A server writes nothing to a device's socket that is reset and has unread data. The event loop then reads it.

**Wrong guess.** The client's abort loses no frame that it has just sent on loopback, with asyncio or uvloop.

**Test.** `tests/server/test_device_reset.py`. One further run of the script, on a busy machine, lost 0 of 88.

**Cost.** One `getsockopt` for each write to a device.

**What remains.** The check needs Linux, and misses a reset that arrives between it and the write.
