# Busy names on separate machines, and beside etcd and ZooKeeper

Does the work on busy names and large publishes hold on a real network, and how does it compare with the peers?

- **`busy-names` is much better than at `ea71ce9`.** Its worst second fell from 1,961 ms to 130 and 150. Its steady p99, its reads and its publishes still miss their targets.
- **`fanout` misses its target for the last watcher, and these runs do not show that it gained there.** It took 468 to 605 ms against a target of 420,
  and the old program took 689 and 400. At half scale, which etcd could run, etcd's last watcher was earlier in every run.
- **After a cut of 30 s the cell recovered more slowly than before:** changes in 10 s and reads in 23, where they had taken 7 and 12. A hung proxy cost 1.4 s instead of 2.3.

None of Bastion's 27 runs had a violation, a lost session or a failed operation. These are all the runs made.

## How the runs were made

*New* is `1d5d7fe`, which is before the window for fan-outs was made smaller and before watchers that always have news were paced. *Old* is `ea71ce9`, driven by its own lab and client.

The machines were AMD EPYC virtual machines of the same sizes as [last time](failover-machines.md#how-the-runs-were-made): five replicas of 8 cores, eight proxies of 6,
24 client machines of 4, and one of 8 for shard 0. Round trips were about 3 ms, through tunnels that use the machines' own cores. The commands are in
[lab](../../lab/README.md#on-many-machines). All runs used the same machines, in the order of their numbers, each with a fresh cell. Clocks agreed within 6 to 12 ms, and 22 in run 10.

**The hosts were shared, and the noise is as large as some of the differences.** *Stolen* is the largest share of its time, in percent, that a host withheld from any
replica, proxy and client machine. The last watcher waits for the slowest machine, and the clients' hosts were quietest in runs 14 and 15.

Times are in ms. Bastion's figures are in bold where they miss their target.

## `fanout` on separate machines

The targets are half of the 840 and 282 ms that `ea71ce9` took in an earlier trial, on 1-core clients, and no later than etcd. That for reads was set for one machine. At half scale a last watcher is in bold if it is later than etcd's.
The first two figures are of the five publishes that find every cacher healthy. The sixth must outwait a frozen cacher, so its time depends on how much of that cacher's lease is left.

| run | program | scale | last watcher: median (range) | acknowledged: median | last watcher of the sixth | other writes' worst second | read p99 | stolen |
|---|---|---|---|---|---|---|---|---|
| | target | 1 | 420 | | | 141 | 5 | |
| 1 | new | 1 | **468** (412 to 564) | 175 | 907 | 85 | **40** | 15, 13, 31 |
| 6 | new | 1 | **605** (480 to 705) | 234 | 1,978 | **266** | **55** | 14, 16, 25 |
| 11 | new | 1 | **495** (430 to 596) | 168 | 1,155 | 89 | **42** | 15, 9, 29 |
| 2 | old | 1 | **689** (543 to 827) | 232 | 3,518 | **200** | **389** | 11, 44, 38 |
| 15 | old | 1 | 400 (180 to 602) | 133 | 3,709 | 58 | **98** | 9, 19, 16 |
| 3, 12 | etcd | 1 | no result | | | | | |
| 8 | new | 0.5 | **384** (304 to 472) | 241 | 1,126 | 92 | **25** | 11, 9, 22 |
| 14 | new | 0.5 | **179** (155 to 223) | 103 | 1,872 | 48 | **17** | 10, 17, 19 |
| 7 | etcd | 0.5 | 138 (96 to 150) | 48 | 102 | 108 | 2.9 | 19, no proxies, 34 |
| 13 | etcd | 0.5 | 118 (99 to 296) | 64 | 129 | 153 | 3.0 | 37, no proxies, 30 |

- Only the read p99 and the sixth publish are better in every new run than in every old one. **Run 15, of the old program, had the best last watcher and the best worst second at full scale.**
  Runs 8 and 14 are the same program and differ by a factor of two, so five runs cannot say which program is quicker.
- In the new runs at full scale a second without a publish had a read p99 of about 3 ms, and one with a publish up to 285. A reader whose entry has been invalidated must ask the master,
  while etcd's reads a cache that may be stale. For one publish of run 1 the master sent 30,000 invalidations and counted 46,700 reads, on 2.4 of its 8 cores.
- etcd had the replicas' machines, with the flags that the lab gives it on one machine, and its clients dialled it directly. **At full scale it fell seconds behind during the warm-up, both times.**
  In run 3 three servers then ran out of their 20,000 descriptors and exited. In run 12 none did, but no shard had finished 130 s after it began, and we stopped them.
  A follower opens a connection for each renewal that it forwards, and the lab bounds those for each driver, of which there were 25. So **this may be the lab's limit as much as etcd's**.
- In run 13 etcd lost 1,735 sessions, as it [has done before in this workload](../peers.md). Both of its runs had 150 stale reads, which its promises allow.

## `busy-names` on separate machines

The master's process was killed at 20 s and its successor's stopped at 45 s, within 30 ms of the workload's times. The targets were set for one machine of 32 cores.

| | target | new, run 4 | new, run 9 | old, run 5 |
|---|---|---|---|---|
| steady p99 | 30 | **73** | **45** | **300** |
| worst second | 200 | 150 | 130 | **1,961** |
| the second in which the master is killed; paused | | 105; 117 | 70; 130 | 1,871; 1,961 |
| read p99 | 20 | **46** | **29** | **842** |
| list p99 | 20 | 13 | 10 | **274** |
| each 24 KiB publish reaches the last of 20,000 watchers | 500 | **1,289**; **884** | **1,022**; **791** | **2,375**; **2,272** |
| and is acknowledged | | 157; 123 | 153; 144 | 670; 783 |
| hit ratio; the drivers' lag at p99 | | 0.731; 5.0 | 0.732; 4.4 | 0.719; 582 |
| stolen | | 13, 19, 33 | 11, 21, 36 | 12, 23, 34 |

In the second of run 9's first publish the proxy that we looked at sent 76 MiB instead of 6, and the master 19 instead of 18. So the contents are copied at the proxies, as they should be.
Reads in the seconds of the four publishes had a p99 of 273 to 535 ms.

## Beside the peers, on one machine

Each run had an 8-core virtual machine to itself, for the servers and the clients, and the systems took turns on the machines. [peers.md](../peers.md) says how each peer is set up and driven.

```sh
bin/bastion-lab run lab/workloads/busy-names.yaml --scale 0.2 --system SYSTEM
```

Semicolons part the runs of one row. *Never* means that the operation, or more than 1% of them, did not succeed by the end. The targets are for scale 1 on 32 cores, so nothing is in bold here.

### `busy-names`

**The largest scale that the peers held was 0.2**, which is 6,000 sessions, and tuned etcd failed one run of three there. At 0.1 all held every run. At 0.3 both etcds fell behind for good.
At 0.2 Bastion's median steady p99 was 7.6 ms against the best peer's 98, and its worst second 58 against etcd's 1,656. Its publish was about as quick as etcd's: 170 against 222.

| scale | system | steady p99 | worst second | read p99 | list p99 | last watcher, slower publish | servers' CPU, s | sessions lost | stolen |
|---|---|---|---|---|---|---|---|---|---|
| 1 | target | 30 | 200 | 20 | 20 | 500 | | 0 | |
| 0.05 | Bastion | 3.1 | 48 | 1.1 | 0.4 | 31 | 67 | 0 | 0 |
|  | etcd | 7.7 | 1,794 | 1.0 | 1.0 | 40 | 111 | 0 | 0 |
|  | etcd, tuned | 8.2 | 573 | 1.1 | 1.0 | 62 | 114 | 0 | 0 |
|  | ZooKeeper | 73 | 5,065 | 106 | 1.3 | 72 | 107 | 0 | 0 |
|  | ZooKeeper, tuned | 31 | 1,246 | 17 | 4.1 | 123 | 142 | 0 | 14 |
| 0.1 | Bastion | 7.7; 7.1; 9.0 | 52; 59; 57 | 3.1; 3.3; 3.9 | 1.2; 1.2; 1.4 | 84; 99; 126 | 110; 117; 129 | 0; 0; 0 | 2; 2; 1 |
|  | etcd | 16; 38; 27 | 1,536; 1,585; 2,098 | 2.1; 3.5; 3.7 | 2.0; 3.4; 3.5 | 113; 118; 180 | 149; 171; 186 | 0; 0; 0 | 0; 3; 1 |
|  | etcd, tuned | 16; 17; 18 | 746; 442; 807 | 2.2; 2.6; 2.3 | 2.2; 2.5; 2.3 | 153; 108; 93 | 151; 185; 173 | 0; 0; 0 | 1; 1; 0 |
|  | ZooKeeper | 234; 495; 76 | 5,527; 5,287; 5,257 | 265; 240; 347 | 9.1; 6.9; 5.7 | 194; 185; 157 | 177; 173; 174 | 0; 0; 0 | 4; 2; 2 |
|  | ZooKeeper, tuned | 769; 504; 21 | 2,026; 1,492; 1,308 | 359; 60; 16 | 16; 5.6; 2.5 | 1,709; 225; 109 | 242; 206; 170 | 0; 0; 0 | 4; 1; 0 |
| 0.2 | Bastion | 7.4; 22; 7.6 | 58; 73; 56 | 3.1; 11; 3.2 | 0.9; 4.1; 0.9 | 164; 323; 170 | 124; 164; 131 | 0; 0; 0 | 0; 1; 0 |
|  | etcd | 98; 91; 112 | 1,656; 1,870; 1,587 | 9.6; 9.7; 13 | 8.8; 8.9; 12 | 229; 211; 222 | 227; 225; 226 | 0; 0; 0 | 0; 0; 0 |
|  | etcd, tuned | 112; never; 106 | 418; never; 1,830 | 10; 5,289; 12 | 9.4; 5,411; 11 | 329; 73,837; 286 | 230; 264; 229 | 0; 1; 0 | 0; 2; 0 |
|  | ZooKeeper | 479; 300; 157 | 5,564; 5,395; 5,404 | 762; 445; 379 | 66; 20; 8.6 | 301; 322; 218 | 223; 211; 206 | 0; 0; 0 | 1; 1; 0 |
|  | ZooKeeper, tuned | 104; 206; 826 | 3,345; 2,837; 3,060 | 512; 389; 683 | 24; 23; 71 | 304; 1,311; 381 | 241; 238; 247 | 0; 0; 0 | 2; 1; 0 |
| 0.3 | Bastion | 39 | 95 | 19 | 8.3 | 616 | 160 | 0 | 0 |
|  | etcd | 49,249 | 56,181 | 276 | 296 | 8,259 | 246 | 0 | 0 |
|  | etcd, tuned | never | never | 3,607 | 3,762 | never | 271 | 225 | 0 |
|  | ZooKeeper | 1,684 | 6,285 | 1,881 | 1,091 | 1,290 | 230 | 0 | 1 |
|  | ZooKeeper, tuned | 399 | 3,888 | 953 | 306 | 364 | 248 | 0 | 0 |

The peers' caches gave 1,796 to 164,821 stale reads a run, and Bastion's none. Tuned etcd failed 10,610 and 12,284 operations in the two runs that say *never*.

### `fanout`

**The largest scale that the peers held was 0.2 with their defaults**, which is 6,200 sessions, and 0.1 when tuned. At 0.4 default etcd lost sessions in two runs of three.
At 0.2 the median last watcher was 146 ms with Bastion and 155 with etcd, and the other writes' worst second 28 against 147. **Bastion's reads were the slower:** 14 against 2.5, and at 0.4, 149 against 18.

| scale | system | last watcher: median of five | of the sixth | other writes' worst second | read p99 | servers' CPU, s | sessions lost | stolen |
|---|---|---|---|---|---|---|---|---|
| 1 | target | 100 | | 15 | 5 | | 0 | |
| 0.1 | Bastion | 49 | 348 | 10 | 0.8 | 66 | 0 | 0 |
|  | etcd | 64 | 62 | 50 | 0.7 | 119 | 0 | 0 |
|  | etcd, tuned | 53 | 55 | 44 | 0.5 | 99 | 0 | 0 |
|  | ZooKeeper | 110 | 123 | 111 | 1.2 | 79 | 0 | 0 |
|  | ZooKeeper, tuned | 156 | 178 | 127 | 12 | 104 | 0 | 6 |
| 0.2 | Bastion | 119; 237; 146 | 284; 310; 1,655 | 20; 55; 28 | 2.2; 88; 14 | 74; 119; 91 | 0; 0; 0 | 0; 8; 0 |
|  | etcd | 140; 155; 171 | 148; 122; 175 | 146; 147; 159 | 2.4; 2.5; 3.9 | 179; 177; 180 | 0; 0; 0 | 0; 0; 2 |
|  | etcd, tuned | 144; 502; 263 | 180; 322; 215 | 147; 1,501; 614 | 2.5; 70; 12 | 180; 149; 183 | 0; 289; 39 | 0; 20; 3 |
|  | ZooKeeper | 286; 226; 253 | 253; 234; 213 | 406; 205; 283 | 76; 27; 59 | 126; 99; 116 | 0; 0; 0 | 0; 0; 0 |
|  | ZooKeeper, tuned | 573; 279; 1,626 | 251; 324; 215 | 2,219; 1,099; 2,958 | 890; 104; 1,875 | 142; 124; 166 | 0; 0; 0 | 6; 0; 10 |
| 0.4 | Bastion | 308; 276; 477 | 286; 1,632; 1,582 | 71; 68; 142 | 144; 149; 667 | 101; 95; 123 | 0; 0; 0 | 2; 0; 13 |
|  | etcd | 348; 528; 310 | 297; 657; 282 | 347; 2,907; 280 | 18; 307; 17 | 188; 192; 188 | 54; 1,031; 0 | 0; 4; 0 |
|  | etcd, tuned | 491; 329; 29,587 | 223; 266; 87,173 | 390; 1,320; never | 17; 39; 778 | 185; 196; 202 | 0; 231; 12,416 | 0; 0; 0 |
|  | ZooKeeper | 520; 1,092; 796 | 669; 776; 1,005 | 586; 1,391; 917 | 192; 446; 310 | 167; 156; 181 | 0; 0; 0 | 0; 13; 2 |
|  | ZooKeeper, tuned | never; 2,012; 20,428 | never; 2,130; 8,415 | 57,695; 11,859; 36,205 | 16,794; 5,218; 11,836 | 207; 186; 217 | 287; 0; 84 | 1; 0; 0 |
| 0.6 | Bastion | 587 | 1,392 | 120 | 576 | 130 | 0 | 0 |
|  | etcd | no result |  |  |  |  |  | 2 |
|  | etcd, tuned | 26,678 | 49,158 | never | 2,699 | 201 | 80 | 0 |
|  | ZooKeeper | 883 | 992 | 1,171 | 419 | 176 | 0 | 1 |
|  | ZooKeeper, tuned | no result |  |  |  |  |  | 1 |

- From scale 0.4, nearly all of Bastion's read p99 is its drivers' lag: 138, 144 and 664 ms at 0.4, and 566 at 0.6. It had two drivers at 0.4 where etcd had four, and a driver has at most 256 misses
  at the cell. So part of that figure is the lab's. On separate machines, with 25 drivers, the lag was 5 ms at most.
- At 0.6 etcd had not finished after 240 s, and we stopped it. Tuned ZooKeeper lost a driver to SIGKILL there, probably for want of memory.
- The tuned peers failed 248 to 34,516 operations in the four runs that fell furthest behind.
- **The third run of tuned ZooKeeper at 0.4 had 59 violations**, all stale reads of files that nobody caches, in a run that was 30 s behind and had an election. We did not find whether ZooKeeper or our client is at fault.

## Cuts and restarts, with a cache lease of 2.3 s

Run 10 repeats [the cuts and restarts](failover-machines.md#cuts-and-restarts) under the main job's full load, with the same faults at the same times. *Before* is run 5 of that record, at `7c29d52`
with a cache lease of 4 s, on other and quieter machines: stolen was 5, 21 and 23 there, and 7, 20 and 35 here. All 107.7 million answers were right, and no leader was lost.

| | target | before | run 10 |
|---|---|---|---|
| the median second's p99 | | 45 | 67 |
| the master is cut off from proxies and clients: worst second | 500 | 210 | 232, and 341 in the 5 s after |
| one proxy is cut off from the replicas | 600 | 472 | 519 |
| one proxy hangs | 600 | **2,309** | **1,394** |
| all are cut off from the replicas for 30 s: sessions lost | 0 | 0 | 0 |
| after the heal changes are normal, s | 5 | **7** | **10** |
| and reads, s | 5 | **12** | **23** |
| a follower's process is killed and started: it counts again, s | 5 | 3.2 | 4.6 |
| the master's and two followers' are: a master is elected, s | 5 | 3.2 | 4.0 |
| changes are normal; reads are, s | | 6; 6 | 7; 9 |
| hit ratio | | 0.971 | 0.969 |

**Lapses did not feed on themselves.** In four spells without a fault, 0.2 invalidations a second or fewer had to wait for a lease to run out, against 0.5 or fewer before, and the master renewed about 45,000 leases a second in both runs.
The hung proxy caused 217 such waits in three seconds, and then none. The heal caused 1,747 in its third and fourth seconds, and then at most 4 a second.

**The recovery from the long cut was slower, and one run cannot say why.** We saw three differences:

- For the first four seconds changes waited for caches, 11,900 s in all against 3,500 before. That is when the 1,747 invalidations waited for leases, where hardly any had before.
- The master then made at most 27,500 changes a second, against 38,000. Its host withheld about 10% of it in those seconds, against 2%. It also held 5,500 clients itself:
  3 s after the heal 35,000 clients were connected to replicas instead of proxies, against 25,000 before, and they took over 30 s to go back.
- Reads again flowed only once the changes were through, and then each driver worked off its own queue. Most had done so 16 to 21 s after the heal. The last two or three set the p99, so part of the 23 s is the lab's.
