# Vector ballots and the standing cluster at the peak, on 8 servers

Three alternating runs on a dedicated 32-core AMD EPYC machine, of f6776e8 and d516179, which precedes K290's fix. Every connected honest voter got a receipt.

```sh
ruvera trace --step 40000:35 --seed 60417 --output trace.csv
ruvera simulate --servers 8 --trace trace.csv --close-s 42 --grace-s 12 --trustees 4 --output run
```

| Version | p50, s | p99, s | `stay_p99_s` | `peer_share` | Server CPU, ms |
| --- | --- | --- | --- | --- | --- |
| f6776e8 | 0.95, 0.94, 0.91 | 2.05, 2.04, 1.89 | | | 8.96, 8.84, 8.46 |
| d516179, no trustees | 0.92, 0.91, 0.90 | 1.92, 1.87, 1.82 | As p99 | 1 | 8.79, 8.46, 8.27 |
| d516179, 4 trustees | 0.88, 0.91, 0.91 | 1.94, 1.95, 2.00 | 1.70, 1.73, 1.72 | 0.993, 0.994, 0.994 | 8.66, 9.18, 9.19 |
