# How long the cache lease is

> The lease is now 2.3 s, with KeepAlives no more frequent than they were at 4: see [busy-names.md](busy-names.md#6-the-wait-for-a-dead-cacher).

## The problem

A write waits for everyone who caches the file. One who has gone silent is waited for until its cache lease runs out.
Chubby has one lease of 12 s, for the session and the cache alike. A shorter lease for the cache holds writes up for less
long, but clients renew at half its length, so it costs more KeepAlives.

## The runs

At `0ab4d79`, on three virtual machines (8 cores of an AMD EPYC, 32 GiB), each running a whole cell and its 9,000 clients.
Each machine ran the three lengths in turn, three times.

```
bastion-lab run lab/workloads/tallowmere.yaml --scale 0.1 --bastion PROGRAM --json result.json
```

Both programs were built with `pb.DefaultCacheLease` changed. For 12 s, PROGRAM was a script that also adds
`--cache-lease 12s` to `serve`. The session lease was 12 s throughout.

| cache lease | machine | `held.max_ms` | `server_cpu_s` | `worst_second_p99_ms` | `cache_hit_ratio` |
|---|---|---|---|---|---|
| 2 s | 1 | 693, 736, 903 | 136, 130, 127 | 211, 217, 218 | 0.988 |
| | 2 | 699, 862, 1,021 | 123, 127, 125 | 214, 220, 220 | 0.988 |
| | 3 | 693, 701, 697 | 145, 131, 140 | 217, 224, 219 | 0.988 |
| **4 s** | 1 | 2,736, 2,697, 2,694 | 123, 116, 115 | 218, 215, 212 | 0.988 |
| | 2 | 2,697, 2,697, 2,693 | 127, 111, 116 | 218, 214, 212 | 0.988 |
| | 3 | 2,693, 3,003, 2,699 | 130, 119, 123 | 221, 221, 216 | 0.988 |
| 12 s | 1 | 15,383, 15,387, 15,389 | 114, 114, 112 | 216, 210, 210 | 0.983 |
| | 2 | 15,385, 15,392, 10,702 | 110, 111, 114 | 211, 216, 214 | 0.983 |
| | 3 | 15,386, 15,389, 15,388 | 123, 115, 123 | 212, 215, 217 | 0.983 |

| medians of nine | 2 s | 4 s | 12 s |
|---|---|---|---|
| `held.max_ms` | 701 | 2,697 | 15,387 |
| `server_cpu_s` | 130 | 119 | 114 |

No run had a violation, a lost session, a failed operation or an unprovoked election. Each held up 24 changes. The seed
is the same in all, and so are those changes, which is why the figures agree so closely: they are not the worst that a
lease allows. At scale 1 on [separate machines](separate-machines.md), 4 s held a change for up to 6.3 s.

## The choice: 4 s

- **12 s** saves about 4% of the CPU, which is less than runs of one length differ by. It holds writes more than five times
  as long, longer than the lease plus 2 s, and misses the cache more (1.7% of reads against 1.2%). We did not trace why a
  write waited longer than one lease.
- **2 s** holds writes for 2 s less, at about 9% more CPU. But a client renews with only 1 s in hand, and when its lease
  lapses it must distrust all that it has cached. On separate machines the cell has stopped for 0.6 s in a failover,
  and a loaded link has delayed answers for much longer. That argument is on paper: 2 s was not run there. A small cell on a good
  network can set `--cache-lease 2s`.

## A wrong guess

Changing the constant to 12 s is not enough: the default is at most a third of the session lease, so the first round of
"12 s" really ran at 4 s. Its `held.max_ms` gave it away (2,688, 2,701 and 2,696; CPU 119, 129 and 128 s). Those three runs are not in
the tables, and each machine made one more at the end.
