# The first steps on capacity, together

Paced rounds, MACs, the appended log, batched listeners and erasure-coded evidence, against f6776e8. [Performance](../../docs/performance.md) has the commands and every run.
[One table](capacity-gains.md) has every gain. Each decision has its change's gain by itself, measured on a busy machine: [rounds](../decisions/round-pacing.md), [log](../decisions/append-only-log.md),
[application](../decisions/batch-application.md), [evidence](../decisions/erasure-coding.md), [workers](../decisions/worker-processes.md).

| Check | f6776e8 | Then | Target |
| --- | --- | --- | --- |
| 200 servers, CPU for a ballot | 70.8 ms | 50.9 and 55.0 at 4eb59fa | 39 |
| 200 servers, p99 | 2.27 s | 2.10 and 2.11 | 2.0 |
| 8 servers, CPU for a ballot | 8.8 to 9.7 ms | 9.2 to 10.2 at 617a77e | 7.0 |
| A follower's CPU for a cluster | 135 to 156 µs | 89, 92 and 135 | 50 |

- Three of the six runs on 200 servers waited over 200 s for their host, and the table omits them. The new code's p99 was then 28 s, and the old code's 8.5 and 53 s.
  Both collapse when the machine runs short of CPU. The comparison needs repeating.
- We expected 45 to 50 ms on 200 servers, and a follower's 43 to 47 µs from the development machine. Both estimates were too low.
- Nothing was gained on 8 servers. Rounds and evidence copies are a small part there, and the gateway, the coordinator and the attesters are not optimized.
