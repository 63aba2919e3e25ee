# K109: one server's loss made healthy servers abort

- **Found by** a model tester. After a peer was killed and its host then dropped packets, one or two other servers died of SIGABRT, in about 6% of such faults.
- **Cause.** A redial reached the dying listener, so writing the ClientHello failed. aiofastnet 1.2.0 added its reader anyway, and closed the socket.
  When the next dial reused the descriptor and timed out, libuv polled a closed descriptor and called `abort()`.
- **Fix.** A dialed socket removes its reader before it closes. Removing it afterwards could remove that of another socket.
- **Test.** `tests/server/test_sockets.py`.
- **Failed attempt.** A first test asked uvloop for the stale reader, and passed without the fix. The test now redials in a process of its own, which aborts on 0.4.0.
- **Cost.** One call to the event loop when a dialed socket closes.
