# Bastion, etcd and ZooKeeper on one machine

One run of each, at commit c15d743, on an AMD EPYC virtual machine with 32 cores and 125 GiB, against etcd 3.7.4 and
ZooKeeper 3.8.0. This command, run as root, writes the tables and plots below; we ran it a system and a job at a time.
[The lab](../../../lab/README.md#beside-etcd-and-zookeeper) says what it does.

```sh
bin/bastion-lab compare lab/workloads/tallowmere.yaml --scale 0.15 --out comparison
```

- The scale is the largest at which we had got all five to run. We did not search again at this commit.
- etcd's lost sessions and violations in the main job look like its revoking live leases after a paused leader wakes
  ([journal/peers.md](../../peers.md)), but these runs' logs were not kept. Tuned, it has done the same in one run of three.
- We do not know why etcd lost sessions in `fanout`, where no server is struck. It may be our client, so do not hold it against etcd.
- In `fanout`'s five healthy publishes the last watcher was current in 170 to 217 ms with Bastion, 185 to 228 with etcd, and 398 to 565 with
  ZooKeeper. In the sixth, only Bastion waits for the frozen cacher: 1,763 ms (3,550 in an earlier run), against 303 and 418.
- **Bastion's driver lagged by 521 ms in `fanout`**, so its reads' p99 there was 530 ms, against etcd's 3.5 and ZooKeeper's 113. That is mostly
  the frozen cacher: without the freeze, three runs at `d048c27` had 47 to 53 ms.
- `peak` is found to 5%, in trials of 6 s.
- The peers' writes do not wait for caches, so their `held.max_ms` is not like Bastion's, and their promises allow `stale_reads`.
  ZooKeeper's memory is its heap's size, not its need.
- This is the third such comparison. [The journal](../../peers.md) has the other two.

Each figure is the median of the runs, with the worst in brackets if it differs.

**tallowmere at scale 0.15, 13500 sessions**, with servers and clients on one machine of 32 cores

|  | bastion | etcd | etcd-tuned | zookeeper | zookeeper-tuned |
| --- | ---: | ---: | ---: | ---: | ---: |
| runs | 1 | 1 | 1 | 1 | 1 |
| `worst_second_p99_ms` | 233 | 1627 | 429 | 13796 | 1931 |
| `steady_p99_ms`, all but 5 s after each fault | 6.79 | 110 | 24.4 | 6975 | 22.6 |
| `calm_p99_ms`, before the first fault | 7.42 | 14.9 | 13.9 | 4.81 | 4.97 |
| `longest_gap_ms` | 248 | 1226 | 329 | 10379 | 1518 |
| `held.max_ms` | 3869 | 5.63 | 6.75 | 13717 | 3.75 |
| `ops.write.p50_ms` | 3.39 | 3.09 | 3.08 | 2.39 | 2.22 |
| `ops.read.p99_ms` | 1.84 | 2.21 | 2.04 | 1.05 | 1.02 |
| `cache_hit_ratio` | 0.988 | 0.972 | 0.973 | 0.989 | 0.989 |
| `handover_ms.resigned.p50` | 8.38 | 8.35 | 8.21 | 6.21 | 5.47 |
| `server_cpu_s` | 140 | 590 | 603 | 275 | 382 |
| `server_rss_mib` | 7850 | 5849 | 5671 | 17737 | 19847 |
| `stale_reads` | 0 | 12537 | 16606 | 5705 | 8529 |
| `unprovoked_elections` | 0 | 0 | 0 | 0 | 0 |
| `violations` | 0 | 6839 | 0 | 0 | 0 |
| `sessions_lost` | 0 | 482 | 0 | 0 | 0 |
| `ops.*.failed` | 0 | 1 | 0 | 0 | 0 |
| `driver_lag_p99_ms` | 1.18 | 1.35 | 1.1 | 0.621 | 0.634 |

**fanout at scale 1, 31000 sessions**, with servers and clients on one machine of 32 cores

|  | bastion | etcd | zookeeper |
| --- | ---: | ---: | ---: |
| runs | 1 | 1 | 1 |
| `last_watcher_ms`, the median publish | 181 | 219 | 418 |
| `ack_ms`, only Bastion waits for caches | 134 | 173 | 145 |
| `violations` | 0 | 0 | 0 |
| `sessions_lost` | 0 | 6341 | 0 |
| `ops.*.failed` | 0 | 0 | 0 |
| `driver_lag_p99_ms` | 521 | 3.67 | 5.05 |

**peak**, with servers and clients on one machine of 32 cores

|  | bastion | etcd | zookeeper |
| --- | ---: | ---: | ---: |
| runs | 1 | 1 | 1 |
| `writes_per_s`, 1 KiB, with p99 under 100 ms | 140738 | 29517 | 45648 |
| `violations` | 0 | 0 | 0 |

![Latency over time](over-time.svg)

![Latency by percentile](percentiles.svg)
