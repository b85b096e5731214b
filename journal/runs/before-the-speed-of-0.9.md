# Where the time goes, before the work on speed for 0.9

At `55c10cf1`, with the defaults, on one virtual machine of 32 cores (AMD EPYC, family 26). One run of each, with no violation, lost session or failed operation in 42 and 73 million answers.
Times are in ms unless they say otherwise. Cores are up to the 90%, as "in the program + in the kernel". A bare round trip here is about 0.05 ms, and a sync of 8 KiB about 0.2.

| the main job | half | 90% | last | one change: p50; p99 | the limit, and how it was counted | up to the 90% | why the last were last |
|---|---|---|---|---|---|---|---|
| loading 512,000 files, s | 11.7 | 14.3 | 15.0 | 58; 198 ms | 7 s: the 8.1 + 5.5 cores' work on 32 | Computing, on 13.6 cores, behind one driver. Some thread waited for the disk for 12% of the time. | no tail |
| first start, s | 9.4 | 12.1 | 12.7 | 45; 140 ms | 10 s at this cost, since the machine is nearly full | Computing and sending: 13.1 + 12.1 cores. Each login now greets three proxies. | no tail |
| steady state | 4.8 | 7.6 | 53 | 4.8; 10.7 | about 1: eight one-way trips and a sync | **Waiting,** for timers and hand-offs. The machine has 8.0 + 6.6 cores busy, and the master 1.7 + 1.0. The disk is waited for 3% of the time. | One driver makes 87% of the changes, and had 92% of the last tenth. |
| the master is killed: a gap of 33 | 43 | 49 | 50 | 30; 52 | 1 | Waiting for the election. | the backlog |
| it is paused: 64 | 75 | 78 | 79 | 44; 79 | 51: the silence that is allowed, and the trips | the same | the backlog |
| it is cut off: 120 | 144 | 150 | 154 | 92; 147 | 51 | the same. The host withheld a core. | the backlog |
| widest fan-out, to 654 watchers | 12 | 13 | 16 | 9.8 | about 2 | Waiting for the write. | no driver stands out |

| a quarter of a region | half | 90% | last | one change: p50; p99 | the machine's cores | a replica's, on average; a proxy's and a driver's threads that wait for one |
|---|---|---|---|---|---|---|
| loading 2.25 million files, s | 16.9 | 28.7 | 31.5 | 48; 220 ms | 11.9 + 6.1 | 1.5 + 0.4 |
| first start, s | 31.3 | 35.8 | 37.6 | 77; 350 ms | 15.1 + 12.4 | 0.7 + 0.2; 3.9 and 3.6 |
| steady state | 45 | 249 | 1,356 | 45; 731 | 16.1 + 9.7 | 1.0 + 0.3; 1.8 and 2.5 |
| the burst | 21 | 77 | 2,219 | 21; 197 | 14.7 + 10.2 | 1.0 + 0.3; 1.5 and 1.9 |

**That machine is full.** Fifteen proxies and eighteen drivers wait for a core for four times as long as they run, and they are the cachers for whom changes wait. The drivers were 426 ms late at p99, and a compiler ran beside them for a part of the run.

So there are two jobs. The main job's machines wait, and must coordinate differently. The region's are busy, and each must be given less to do.
