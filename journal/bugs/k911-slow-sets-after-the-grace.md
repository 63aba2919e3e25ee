# K911: a large pool of deposits delays the result

**Open, without a fix or a test.** A model found it in the run of [K910](k910-collapse-in-the-grace.md), which left 161,000 deposits waiting at the end of the grace.

Each trustee used one whole core of its four, and checked about 100 deposits a second. Sets counted 4,088 deposits in the 155 s after the grace, and only 1,020 in the last 125 s of those.
The checks alone needed another 20 minutes, and the sets hours at that last rate. We stopped the run, so it has no result. In an [earlier run](../measurements/where-the-time-goes.md#the-first-table), 42,000 deposits had taken 101 s.

We did not profile the trustees, so the cause is unknown. The rate fell as the pool grew: the trustees had checked about 300 a second shortly before the grace ended.

**A lead from reading.** `Decisions.iterate_checks` starts at the first pending deposit on every call, and `iterate_voids` visits every held one. So a trustee's step takes time in proportion to the pool, however little is new.
