# Baseline

The tag `baseline` is commit `9ac84a4`, the first that ran `ruvera demo` to a verified record.

8 servers and all devices on one otherwise idle 32-core AMD EPYC,
`ruvera trace --voters 20000 --seed 11` (40,000 a minute, 3% dropouts), three runs:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| p50, s | 11.6 | 7.2 | 11.9 |
| p99, s | 40.0 | 24.4 | 38.8 |
| Server CPU for a ballot, ms | 26.9 | 19.2 | 26.9 |
| Device CPU for a ballot, ms | 37.9 | 29.0 | 38.8 |
| Connected honest devices without a receipt | 2,241 | 743 | 2,337 |

The count was exact in every run, but the baseline cannot sustain the peak on 8 servers: the two
servers of the busiest region saturate, mostly in TLS handshakes.

On a machine with a load average of 65 the same commit collapsed: 7,728 receipts of 20,220, p99
168 s, 229 ms of device CPU for a ballot. Slow connections were hedged, and the hedges made
connections slower. The count was still exact. Hedging now allows for the client's own lag, and a
server sheds load before the TLS handshake.
