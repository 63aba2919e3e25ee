# The page's round trips

**Problem.** At a 480 ms round trip, a member of 0.2.0 waited about 5 s for the ballot and 3 s after
the click. Nearly all of it was round trips.

| Step | 0.2.0 | Now |
| --- | --- | --- |
| TCP, TLS and the HTML | 3 | 3 |
| Script | 1 | 0: inline |
| TCP and TLS to a server | 2 | 2 |
| Roll proof, key and receipt | 3 requests | 1: `Open` in the upgrade URL |
| **Link to ballot** | **9** | **6** |
| TCP, TLS and upgrade | 3 | 0 |
| Hello to roster, deal to receipt | 2 | 2 |
| **Click to saved** | **5** | **2** |

Six is the floor over TCP while the page comes from another origin than the servers. Fewer would
need HTTP/3 on the officer's host. Two holds while faster clustermates supply the confirmations and
partial sums; a cluster of equally slow devices needs four.

**Result.** `web/benchmarks/latency.benchmark.ts`, seven alternating runs, load average 30 to 40 on
32 cores. Each run checks that the ballot is stored once. 0.2.0 casts on a cold connection and the
new page on an open one, which is the change being measured.

| ms at 480 ms | 0.2.0: median (range) | Now | Floor |
| --- | --- | --- | --- |
| Link to ballot | 4,627 (4,618 to 4,678) | 3,146 (3,136 to 3,241) | 2,880 |
| Click to saved | 2,989 (2,868 to 3,203) | 1,456 (1,357 to 1,697) | 960 |

Three shorter series gave medians of 1,674, 1,650 and 1,609 ms after the click, and a worst run of
1,779. In five traced runs the page itself took about 40 ms of that, and the lobby 520 to 740 ms,
because the benchmark has only 3,000 ballots a minute. I had suspected the strict IndexedDB writes,
and left them alone.

The slope between 240 and 480 ms should count the round trips. Before the ballot it gave 5.7 to 6.0,
and 8.3 to 9.2 for 0.2.0. After the click the lobby's noise dominates: 1.2 to 2.4, and 4.8 to 6.3.

**Each change.** Inlining alone, in three alternating runs against a copy with an external script:
3,657 to 3,150 ms. It costs nothing on a first visit, but the two pages no longer share a cached
style sheet. The early connection accounts for the rest: 1.0 s before the ballot and 1.5 s after the
click. The page grew from 94 to 107 KB.

**Other requests.** The voter page makes two kinds, neither in an ordinary vote. It looks for the
site's final files after 15 s without an answer, or at once after the manifest's closing time.
Without a code, it asks for the status only if the device's clock is outside the manifest's period.
So until the original closing time, the code screen does not show an extension.

**Benchmarks that failed.** With 19 voters waiting and the browser as the twentieth, 0.2.0 took
8.2 s: its lobby held a lone group for 5 s after each arrival. A steady stream reproduced the
reported 3.2 s. The stream's last voters then stalled each run while they waited for a cluster, so
they now give up.
