# Interest is replicated

## The problem

A master must know who caches a name before it changes it. A new master can either have been told through the log, or start
from nothing and have every cache emptied.

- **Replicated (ours).** A first read waits for its interest to commit, and every replica keeps and saves it. A new master serves at once.
- **Flush and wait (Chubby's).** Only the master notes interest, in memory, and answers a first read at once. A new master tells every
  session to distrust its cache, and changes no name until each has acknowledged or its cache lease has lapsed.

We built the second more kindly than Chubby: the wait is our 4 s cache lease and not 12 s; reads are answered and cached during it;
clients revalidate by version; grants and new sessions go ahead. It is about as much code as ours.

## The runs

The other way is `b43564e`, which the next commit reverts. Ours is its parent, `544d56a`. Each ran with its own
`bastion-lab`, on virtual machines (8 cores of an AMD EPYC, 32 GiB) that each held a whole cell and its clients. For each table
two machines ran both ways alternately. Figures are the median, and in brackets the range, which includes the difference between the machines.

```
bastion-lab run lab/workloads/tallowmere.yaml --scale 0.2 --json result.json
```

That is 18,000 sessions. The master is killed, paused and cut off, and each time one client dies with it.

| 6 runs each | **replicated** | flush and wait |
|---|---|---|
| `worst_second_p99_ms` | 223 (219 to 242) | 4,275 (4,261 to 4,332) |
| `steady_p99_ms` | 10.4 (9.2 to 11.3) | 10.3 (8.2 to 15.6) |
| `held.max_ms` | 4,002 (4,000 to 4,007) | 3,752 (3,714 to 3,759) |
| read p99, ms | 3.1 (2.8 to 4.0) | 309 (161 to 374) |
| `cache_hit_ratio` | 0.985 (0.984 to 0.985) | 0.897 (0.897 to 0.898) |
| `server_cpu_s` | 146 (141 to 159) | 153 (141 to 164) |
| `server_rss_mib` | 5,730 (5,714 to 5,740) | 5,691 (5,642 to 5,792) |
| `driver_lag_p99_ms` | 2.3 (1.8 to 3.4) | 276 (129 to 343) |

**With no dead client:** the same file without `crash_clients`, and with `crash: 0`.

| 6 runs each | **replicated** | flush and wait |
|---|---|---|
| `worst_second_p99_ms` | 219 (215 to 228) | 552 (453 to 641) |
| `steady_p99_ms` | 8.8 (8.5 to 13.2) | 9.9 (7.6 to 13.6) |
| read p99, ms | 2.7 (2.4 to 4.3) | 310 (153 to 663) |
| `cache_hit_ratio` | 0.988 (0.988 to 0.988) | 0.901 (0.900 to 0.901) |
| `server_cpu_s` | 138 (132 to 169) | 151 (134 to 181) |
| `driver_lag_p99_ms` | 1.8 (1.4 to 3.8) | 279 (121 to 629) |

**A cold start:** the same file with `warmup: 0s`, `duration: 20s` and no events. The sessions are open and their caches all but empty, so the
slowest read is how far the fleet fell behind as they filled.

| 10 runs each | **replicated** | flush and wait |
|---|---|---|
| slowest read, ms | 563 (243 to 1,626) | 362 (166 to 1,283) |
| `worst_second_p99_ms` | 140 (107 to 280) | 138 (65.3 to 227) |
| `steady_p99_ms` | 53.8 (29.2 to 165) | 37.2 (20.1 to 127) |
| `server_cpu_s` | 49.4 (42.0 to 57.7) | 42.2 (38.4 to 50.1) |
| `driver_lag_p99_ms` | 483 (164 to 1,486) | 271 (59.5 to 1,183) |

No run had a violation, a lost session, a failed operation or an unprovoked election. Nor did the other way in one run of
`bad-day.yaml` at scale 0.1, and 5,000 simulated seeds found no violation in it (less the check that replicas agree on interest).

## The choice: replicated

- **One dead client stops every write for a cache lease.** The p99s of the five seconds from a failover were 4,243, 3,265, 2,276, 1,302
  and 318 ms in one run, and the other two failovers were alike. With ours, only the files that the dead client had cached wait.
- **With nobody dead, a failover is still a cold start.** The worst second is 2.5 times ours. Three flushes in 75 s raise the misses
  from 1.2% of reads to 10%, and the read p99 a hundredfold.
- **What we pay** is at a real cold start: the other way fell about a third less far behind, for 15% less CPU. The ranges overlap, but it was ahead in
  nine of the ten pairs. A fleet starts seldom, and the other way has such a start at every failover.

The driver lets 2,000 reads wait at once in each process, and the rest show as its lag. It also shares the eight cores. So the slow
reads here are those of the whole machine, and not of the master alone.

## A wrong guess

Keeping interest off the followers should have saved memory and steady CPU. It saved about 1% of the memory, and no CPU that we could see over
a run with failovers.
