# The standing cluster on 200 servers

One idle 32-core machine (AMD EPYC), 200 server processes, three alternating runs each. The promises P1 to P8 held in every run.

```sh
ruvera trace --step 20000:40 --seed 52011 --return-delay-s 3 --output trace.csv
ruvera simulate --servers 200 --trace trace.csv --close-s 62 --grace-s 10 --output run
```

| | f6776e8 (0.5.0) | a3841be (four trustees, no work on capacity) |
| --- | --- | --- |
| Receipt p50, s | 1.31 to 1.38 | 1.25 to 1.30 |
| Receipt p99, s | 2.71 to 3.30 | 2.21 to 2.37 |
| Stay p99, s | | 2.12 to 2.28 |
| Slow devices' receipt p99, s | 9.2 to 10.0 | 46.7 to 46.9 |
| Share through peer clusters | | 0.996 |
| Server CPU for a ballot, ms | 72.8 to 74.7 | 74.8 to 76.2 |
| Leader; mean server, share of a core | 0.29 to 0.30; 0.10 | 0.29 to 0.30; 0.10 |

The receipts' p99 fell by about half a second. We did not isolate the cause. Slow devices now deposit, and their receipts wait for a set, which here is the last one.
Deposits and attested openings cost about 2 ms a ballot.
