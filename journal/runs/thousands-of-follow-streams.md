# Thousands of `Follow` streams at one server

An independent test of the connectors saw streams end when it opened 2,500. We repeated that in gRPC, with one principal and one busy file. Three replicas and the clients shared three cores, for 15 to 30 s.

| streams | writes a second | bytes in each | refused at the start | ended later |
|---|---|---|---|---|
| 2,500 | 0, 5 or 200 | 100 | 452 | 0 |
| 2,000, each on its own connection | 5 | 100 | 0 | 0 |
| 2,000 | 1 | 200,000 | 0 | 0 |
| 2,000, on 20 connections | 100 | 1,000 | 0 | 300 |
| likewise | 200 | 1,000 | 0 | 400 |
| 2,500, on one connection | 1,000 | 4,000 | 452 | 2,048 |

Both causes are [limits](../../docs/limits.md). A principal may have 2,048 waiting calls at a server. And streams that fall behind each hold a page, until together they fill the port's 1 GiB.
In the fifth row `port_held` rose to that, `port_evictions_total` counted four connections, the other streams went on, and all of the memory came back at the end.
Streams do not share their pages, and do not wait for memory.
