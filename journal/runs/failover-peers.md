# A sick master, beside etcd and ZooKeeper

Does replacing a master that is merely slow pay? We ran the first five faults of `sick-master` against Bastion, etcd 3.7.4 and ZooKeeper 3.8.0.
The sixth, a slow disk, is for Bastion only.

**Bastion's worst second was 0.5 s in the median run, and the peers' 16 to 20 s.** It missed its own target of 500 ms in four runs of five.
**Without proxies its worst second was 2.2 s**, and when the master is cut off from its clients it is then slower than etcd and than both tuned peers.

## How the runs were made

At `7c29d52`, as root, with each run alone on an 8-core AMD EPYC virtual machine that held the servers and the clients:

```sh
bin/bastion-lab run lab/workloads/sick-master.yaml --scale 0.04 --without slow_disk --system SYSTEM
```

That is 3,600 sessions, 200 writes and 16,000 reads a second, and a narrow link of 0.48 MiB a second. We tried no other scale. At this one etcd and its clients fill
about two thirds of the machine. [peers.md](../peers.md) says how each peer is set up and driven.

There were five machines, and each system ran once on each. **Their hosts were shared**, and withheld from 0 to 46% of a machine's time. The tables say how much, as *stolen*.
These are all the runs made.

## The medians

The p99 of changes in the worst second of each fault and of the 5 s after it, in ms. Each figure is the median of five runs, with the worst in brackets.
Tuned ZooKeeper has four runs, and the worst of tuned etcd leaves out its fifth: see below.

| the master is | target | Bastion | Bastion, `--proxies 0` | etcd | etcd, tuned | ZooKeeper | ZooKeeper, tuned |
|---|---|---|---|---|---|---|---|
| cut off from proxies and clients | 500 | 161 (172) | **2,238** (**2,585**) | 1,275 (1,341) | 337 (346) | 19,524 (19,862) | 224 (395) |
| 200 ms late | 500 | 53 (**905**) | 203 (**539**) | 929 (2,771) | 15,155 (16,335) | 996 (1,088) | 6,485 (16,144) |
| 40 ms late | 500 | 239 (**511**) | 270 (348) | 193 (331) | 301 (308) | 238 (253) | 368 (681) |
| on a narrow link | 500 | **525** (**648**) | **670** (**829**) | 17,356 (21,030) | 16,350 (17,371) | 15,567 (15,703) | 15,929 (18,573) |
| stopped for 30 ms of every 40 | 500 | 37 (381) | 143 (**967**) | 407 (3,497) | 207 (1,515) | 77 (214) | 172 (4,870) |
| `worst_second_p99_ms` | 500 | **525** (**905**) | **2,238** (**2,585**) | 17,356 (21,030) | 16,350 (17,371) | 19,524 (19,862) | 15,929 (18,573) |
| `steady_p99_ms` | 20 | 7.1 (**114**) | **94** (**152**) | 9,418 (14,092) | 7,280 (9,259) | 10,251 (10,448) | 8,189 (12,128) |

- Bastion moved the mastership once in each of the last four faults, in all ten runs, and never when it was cut off. In the five runs with proxies, 15 of those 20 moves
  were handovers. The others were elections: four at 200 ms late, and one on the narrow link.
- So Bastion is slow for about a second of each fault, while a peer that keeps its leader is slow until the fault ends. At 40 ms late that is the only difference: the worst seconds are alike.
- Default ZooKeeper never changed its leader. etcd changed it in three runs, all on the narrow link.
- **Only Bastion has proxies**, and they are what make the first fault cheap. Without them the master's own clients must find another replica. An idle one notices
  only at its next KeepAlive, and a write to a file that it caches waits for it. The peers' writes wait for no cache. We take that for the cause, since
  [a hung proxy](failover-machines.md#what-stands-in-the-way) costs the same, but did not trace it here.
- A peer's figures [depend much on its client](../peers.md), which is ours.

## Every run

Each fault has its worst second in ms, and in brackets the changes of master if there were any. No run had a violation.

| system | stolen | cut off | 200 ms | 40 ms | narrow | starved | p99 before any fault | sessions lost | needless elections |
|---|---|---|---|---|---|---|---|---|---|
| Bastion | 0% | 161 | 46 (1) | 236 (1) | 524 (1) | 35 (1) | 3 | 0 | 0 |
| | 14% | 159 | 55 (1) | 239 (1) | 198 (1) | 73 (1) | 12 | 0 | 0 |
| | 46% | 172 | 905 (1) | 511 (1) | 556 (1) | 381 (1) | 83 | 0 | 0 |
| | 4% | 166 | 50 (1) | 218 (1) | 648 (1) | 34 (1) | 9 | 0 | 0 |
| | 0% | 131 | 53 (1) | 257 (1) | 525 (1) | 37 (1) | 5 | 0 | 0 |
| Bastion, `--proxies 0` | 1% | 2,046 | 203 (1) | 258 (1) | 772 (1) | 36 (1) | 5 | 0 | 0 |
| | 29% | 1,326 | 94 (1) | 270 (1) | 829 (1) | 257 (1) | 32 | 0 | 0 |
| | 3% | 2,490 | 52 (1) | 228 (1) | 507 (1) | 36 (1) | 5 | 0 | 0 |
| | 36% | 2,585 | 539 (1) | 348 (1) | 587 (1) | 967 (1) | 26 | 0 | 0 |
| | 26% | 2,238 | 408 (1) | 291 (1) | 670 (1) | 143 (1) | 19 | 0 | 0 |
| etcd | 9% | 1,277 | 936 | 193 | 16,749 (1) | 407 | 8 | 12 | 0 |
| | 2% | 1,275 | 924 | 193 | 21,030 | 1,204 | 12 | 0 | 0 |
| | 12% | 1,273 | 924 | 191 | 17,356 (1) | 398 | 9 | 0 | 0 |
| | 40% | 1,341 | 2,771 | 331 | 15,084 (1) | 3,497 | 166 | 0 | 0 |
| | 6% | 1,273 | 929 | 204 | 18,959 | 145 | 11 | 0 | 0 |
| etcd, tuned | 0% | 323 | 15,155 | 295 | 12,730 (1) | 73 | 6 | 0 | 0 |
| | 11% | 346 | 322 (1) | 301 | 17,371 (1) | 207 | 1,087 | 0 | 0 |
| | 2% | 325 | 16,335 | 291 | 12,520 (1) | 157 | 11 | 0 | 0 |
| | 22% | 337 | 478 (1) | 308 | 16,350 (1) | 1,515 (1) | 21 | 0 | 0 |
| | 14% | failed | failed | failed (2) | failed (2) | failed (2) | failed | 4,486 | 1 |
| ZooKeeper | 24% | 19,444 | 1,012 | 242 | 14,131 | 214 | 38 | 0 | 0 |
| | 4% | 19,862 | 996 | 223 | 15,567 | 67 | 9 | 0 | 0 |
| | 0% | 19,524 | 906 | 238 | 15,703 | 40 | 6 | 0 | 0 |
| | 5% | 19,580 | 823 | 253 | 13,991 | 77 | 9 | 0 | 0 |
| | 29% | 19,321 | 1,088 | 215 | 15,589 | 146 | 18 | 0 | 0 |
| ZooKeeper, tuned | 16% | 223 | 16,144 (7) | 406 | 18,573 (4) | 145 | 9 | 0 | 7 |
| | 40% | 395 | 3,714 (1) | 681 | 3,700 (1) | 4,870 (1) | 174 | 1 | 0 |
| | 6% | 223 | 5,859 (2) | 331 | 14,431 (1) | 104 | 13 | 1 | 0 |
| | 10% | 224 | 7,112 (2) | 200 | 17,426 (4) | 199 | 20 | 0 | 2 |

- Tuned etcd's fifth run fell behind in its warm-up, before any fault, and never caught up: 9,276 operations failed and 181 leaders were lost. That machine's host withheld up to 46% in
  other runs. We take it that the machine could not hold the load, so **do not hold that run against etcd**.
- A fifth run of tuned ZooKeeper has no result, because a server exited by itself: `Not able to truncate the log`. In its second run two reads failed, with the session that was lost.
- The peers' caches gave 1,063 to 7,756 stale reads a run, that of tuned etcd's fifth aside, which their promises allow. Bastion's gave none.

## Sessions with a lease of 3 s

This was also the first use of a workload's `lease:` on the peers, and the lab needed no change. One run each, on the same machines:

```sh
bin/bastion-lab run lab/workloads/short-leases.yaml --scale 0.3 --without slow_disk --system SYSTEM
```

| | target | Bastion | etcd | etcd, tuned | ZooKeeper, tuned |
|---|---|---|---|---|---|
| a dead leader is replaced, ms: median (worst) | about 3,000 | 2,869 (2,940) | 2,890 (2,892) | 2,583 (3,077) | 2,443 (2,930) |
| live sessions lost to the faults, of 540 | 0 | 0 | 11 | 5 | 14 |
| worst second, ms | 500 | **536** | 8,063 | 9,813 | six writes failed |
| stolen | | 6% | 0% | 5% | 23% |

None had a violation or lost a leader. Default ZooKeeper grants no lease under 4 s, and the lab says so and stops.
