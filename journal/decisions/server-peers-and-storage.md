# Peer connections and storage of the server process

## Recovery from a silent partition

TCP doubles its retransmission timeout up to 2 minutes, so after a 6-minute partition a surviving
connection can stay unused long after the network heals. Receipts must resume within 10 s.

| Option | Assessment |
| --- | --- |
| Heartbeats or TCP keepalive every second | Not built: 400 packets a second on each of 200 servers. Heartbeats also mistake a busy event loop for a dead link, and the reconnections add load. |
| `TCP_USER_TIMEOUT` of 3 s, and connection attempts with a 1.5 s timeout | Chosen: no traffic, and the kernel acknowledges while the loop is busy. It exists on Linux only. |

Only a side with unacknowledged data notices the failure. A fixed rule such as "the lower index
dials" would therefore leave a pair disconnected when the dialing side is idle. Either side dials,
frames use the newest connection, and at most two stay open.

Measured with socket filters that drop every packet, on ten pairs, for 6 minutes: messages flowed in
both directions again after 0.04 to 0.96 s (median 0.43 s).

With 50 transports in one process, a connection took 96 KiB on each side (93 with uvloop's TLS),
including a 25 KB message in flight: an estimated 19 to 38 MB at 200 servers. In that saturated
process, half to nearly all of the pairs dialed simultaneously and kept two connections.

## Storage

The event loop runs the SQL statements and a worker thread runs only `COMMIT`. Running everything on
the thread would reacquire the GIL after each statement, which can take 5 ms while the loop is busy;
we did not measure that alternative. `cache_spill = OFF` keeps the statements from writing to disk.
Reads use a second, query-only connection, so they see only committed data and never wait for fsync.

At 20,000 ballots a minute on 8 servers, all servers together made 0.8 commits per ballot, for 0.3 to
0.4 ms of CPU.

After a failed write or an exception in node logic, the process exits with `os._exit`. An orderly
shutdown would run queued callbacks on half-updated state.

`ruvera init` leaves a marker in the key directory. Without it, running `init` again after a lost
disk would let a server claim that it had never voted.
