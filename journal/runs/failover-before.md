# Sick masters, slow cells and restarts: the figures before any work on them

These are single runs at `3869861`, on a 32-core AMD EPYC machine with TCP BBR. **The machine was shared with other work** (load averages of 10 to 80), and two to four of
these ran at once. So the outages are real, but differences of tens of milliseconds mean nothing. No run had a violation.

Each run of Bastion has 9,000 sessions and 500 changes a second:

```sh
bin/bastion-lab run lab/workloads/sick-master.yaml --scale 0.1
bin/bastion-lab run lab/workloads/no-proxies.yaml --proxies 0
bin/bastion-lab run lab/workloads/NAME.yaml      # the others
```

Figures are the p99 of changes in ms, as [lab](../../lab/README.md#workloads-for-failover) defines them. "Failed" means that over 1% never succeeded.

| workload | event | first second | worst second during it | reads' worst | in the 5 s after | changes of master |
|---|---|---|---|---|---|---|
| `sick-master` | cut off from the proxies for 20 s | failed | failed | failed | failed | 0 |
| | 200 ms late | 220 | 220 | 5 | 14 | 1 |
| | 40 ms late | 183 | 332 | 50 | 14 | 0 |
| | a link of 1.2 MiB/s | 611 | 611 | 17 | 20 | 1 |
| | stopped for 30 ms of every 40 | 68 | 127 | 13 | 152 | 0 |
| | syncs 100 ms slower | 314 | 314 | 2,064 | 46 | 1 |
| `sick-proxy` | one hangs | 1,265 | 1,265 | 6 | 7 | 0 |
| | one is cut off | 7,886 | 7,886 | 4,798 | 22 | 0 |
| `no-proxies` | the master is cut off from clients | 1,253 | 1,259 | 6 | 8 | 0 |
| | it is cut off from one follower | 7,339 | 7,339 | 4,664 | 24 | 0 |
| | it is paused | 1,252 | 1,252 | 22 | 22 | 1 |
| `slow-cell` | every link 200 ms slower for 20 s | 20,453 | 20,453 | 18,119 | 531 | 1 |
| | every sync 300 ms slower for 20 s | 20,306 | 20,306 | 18,522 | 517 | 0 |
| `lossy-links` | 2% loss for 60 s, with a replica down | 15 | 358 | 31 | | 0 |
| `proxies-cut-off` | all, for 30 s | failed | failed | failed | failed | 0 |
| `restarts` | two restart, with one dead | 42,843 | 42,843 | 33 | 41,919 | 0 |

| workload | worst second | steady p99 | longest gap | sessions lost | leaders lost | failed operations | unprovoked elections |
|---|---|---|---|---|---|---|---|
| `sick-master` | failed | failed | 20,933 | **8,996** | **300 of 300** | 146,518 | 0 |
| `sick-proxy` | 7,886 | 1,149 | 41 | 0 | 0 | 0 | 0 |
| `no-proxies` | 7,339 | 23 | 220 | 0 | 0 | 0 | 0 |
| `slow-cell` | 20,453 | 15,059 | 20,303 | 0 | 0 | 0 | 1 |
| `lossy-links` | 358 | 187 | 220 | 0 | 0 | 0 | 0 |
| `proxies-cut-off` | failed | failed | 30,562 | **9,008** | **300 of 300** | 38,099 | 0 |
| `restarts` | 42,843 | 37,042 | 41,625 | 0 | 0 | 0 | 1 |

- With slow links the cell held election after election, and had reached epoch 22 when the fault ended. The lab saw only the last winner.
- In `restarts` nothing was served from the first restart until the dead replicas came back 40 s later, so the later restarts say nothing yet.
  A second election came a second after the one that ended the outage.
- Lost sessions include the drivers' own, so there can be more than 9,000.

## The peers

These ran at the same time, at a fifth of that size (1,800 sessions, and a link of 246 KiB/s), so they show that the faults strike the peers, and are no comparison.

```sh
bin/bastion-lab run lab/workloads/sick-master.yaml --scale 0.02 --without slow_disk --system etcd    # or zookeeper
```

| the worst second's p99, in ms, while the leader is | etcd | ZooKeeper |
|---|---|---|
| cut off from clients | 1,276 | 19,528 |
| 200 ms late | 930 | 943 |
| 40 ms late | 155 | 241 |
| on a narrow link | 16,112 | 14,777 |
| starved | 177 | 177 |

Neither changed its leader, or lost a session or an elected holder.
