# `region` on many machines

## The question

At scale 0.25 on an idle machine of 32 cores, `region` runs with no violation or lost session. But its steady p99 is 170 to 500 ms and a write's p50 is 30 to 50 ms,
against a mark of 25 ms at p99. Drivers take 13 cores, proxies 8 and replicas 4, and threads wait for a core twice as long as they run.
So one machine cannot tell **how much of that wait is the product's**, nor **what gives way at scale 1**, which does not fit it.
