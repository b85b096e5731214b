# How fast a silent master is noticed

There were two decisions. The first chose a fixed timeout of 200 ms. [The second](#a-timeout-that-follows-the-heartbeats) made that the upper bound of one that adapts.
A master that is slow and not silent has [its own page](slow-master.md).

## The problem

The worst second of the main job is little more than the election timeout, so a shorter one looks better. But a master that
is only late, because its machine is busy, is then replaced for nothing, and each election stalls the cell too.

## The runs

At `0ab4d79`, on six virtual machines (8 cores of an AMD EPYC, 32 GiB), each running a whole cell and its 9,000 clients.
Each machine ran the four timeouts in turn, three times. `bastion` was built with `consensus.DefaultElectionTimeout` changed;
`serve --election-timeout` sets the same thing.

```
for i in $(seq 32); do timeout 480 sh -c 'while :; do :; done' & done    # the busy machines only
bastion-lab run lab/workloads/tallowmere.yaml --scale 0.1 --bastion PROGRAM --json result.json
```

The tables give each run's `worst_second_p99_ms`, with its `unprovoked_elections`, if any, in brackets. None of the 72 runs
had a violation, a lost session or a failed operation.

**Three quiet machines.** `steady_p99_ms` was 2.3 to 6.1, and the driver's lag at most 1.1 ms.

| timeout | machine 1 | machine 2 | machine 3 | median | unprovoked elections |
|---|---|---|---|---|---|
| 50 ms | 55, 94, 74 (1) | 63 (1), 55, 67 | 53, 52, 65 | 63 | 2 in 2 runs |
| 100 ms | 113, 109, 115 | 108, 110, 109 | 108, 110, 117 | 110 | 0 in 0 runs |
| **200 ms** | 212, 216, 217 | 218, 215, 220 | 215, 216, 210 | 216 | 0 in 0 runs |
| 300 ms | 319, 352, 328 | 322, 322, 331 | 322, 320, 363 | 322 | 0 in 0 runs |

**Three busy machines**, with four spinning processes a core. `steady_p99_ms` was 64 to 247, and the driver's lag 16 to 110 ms.

| timeout | machine 1 | machine 2 | machine 3 | median | unprovoked elections |
|---|---|---|---|---|---|
| 50 ms | 404 (12), 347 (23), 362 (8) | 264 (1), 219 (1), 221 (1) | 228 (1), 114, 156 | 228 | 47 in 7 runs |
| 100 ms | 379 (2), 345 (4), 306 | 183, 262, 172 | 178, 158, 191 | 191 | 6 in 2 runs |
| **200 ms** | 365, 340, 614 | 368, 273, 303 | 285, 283, 262 | 303 | 0 in 0 runs |
| 300 ms | 904, 402, 394 | 432, 400, 423 | 367, 462, 363 | 402 | 0 in 0 runs |

Runs with needless elections also held writes longer: `held.max_ms` reached 12,476 at 50 ms and 5,496 at 100 ms, against at
most 3,065 at 200 and 300 ms.

## The choice: 200 ms

It is the shortest that caused no needless election, in 18 runs here and eight on [separate machines](separate-machines.md),
two of them with 1% packet loss. On a quiet machine it keeps the worst second under the aim of 250 ms.

- **50 ms** elects needlessly even on a quiet machine, and on a busy one its median is worse than that of 100 ms.
- **100 ms** halves the worst second, and is a fair setting for replicas that have their machines to themselves. It was not
  tried across a network, where one lost packet can cost 200 ms.
- **300 ms**, the first default, cost another 100 ms and prevented nothing that we could see.

Each run is 75 s. These runs cannot show an election that comes once an hour.

## A timeout that follows the heartbeats

### The problem

Once [the lease was short](lapsed-lease.md), the timeout was nearly all of a failover. The table above shows that no fixed value suits both quiet and busy machines.

### What we built

- **Heartbeats have a connection of their own**, and a goroutine outside the master's loop repeats the last one every 10 ms. They then show that the process runs, however long
  a step of its loop takes. It stops repeating after 200 ms, so a loop that is stuck is still deposed.
- **Closed connections** from the master end a follower's loyalty at once. That is safe, since the lease is still outwaited, and a false hint to a minority elects nobody.
- **The timeout runs from 50 to 200 ms**, by the gaps that a follower has seen. We built two rules. The first (`d2fcf11`) took three times the longest recent gap, with a half-life of 10 s.
  The second (`a092add`) adds up three times the excess of every gap over 15 ms, with a half-life of 5 s.

### The runs

The machines and the command are as above. Each cell gives every run's worst second in ms, with its needless elections in brackets. The variants are one-line changes to `9f28606`:
`detector.timeout` returning its lower bound, and `toPeer` not calling `repeater.repeat`.

| | two quiet machines | three busy machines |
|---|---|---|
| `ea71ce9`, a fixed 200 ms | 233, 209, 217, 251, 212, 219 | 999, 476, 290, 490 |
| a fixed 50 ms, repeated heartbeats | 52, 55, 55, 49, 53, 51 | 1,739, 215, 458 |
| the longest gap, no repeats | 49, 52, 127, 49, 53, 75 | 349 (1) |
| the longest gap, repeated heartbeats | 57, 53, 55, 57, 69, 49 | 403, 1,022 (1), 1,162 |

The busy runs were too few to rank anything, and the fixed 50 ms even came out best. But one needless election in three was already worse than before, so we stopped them, and recorded every
gap that each follower saw in nine further runs without faults. Played back against each rule, the 48,862 gaps of over 14 ms gave:

| rule | gaps longer than the timeout | longer than two thirds of it, when loyalty ends | median timeout |
|---|---|---|---|
| a fixed 50 ms | 729 | 2,711 | 50 ms |
| three times the longest recent gap | 14 | 80 | 132 ms |
| **lateness adds up** | 3 | 21 | 200 ms |

A gap at one follower is not yet an election, which takes a majority. **Our wrong guess** was that the longest recent gap predicts the next. On a busy machine the long ones come
without such warning, but small ones come several times a second, and on a quiet machine hardly ever.

With the second rule, at `a092add`, alternately with `ea71ce9`, each with its own lab:

| needless elections | `ea71ce9` | `a092add` |
|---|---|---|
| busy machines | 0 in 8 runs | 0 in 7 runs |
| a replica down, and 2% of the replicas' packets dropped by nftables (`lossy-links.yaml` without its `slow_links`) | 2 in 10 runs | 0 in 10 runs |
| 30 quiet minutes of `tallowmere --scale 0.1` without events | not run | 0; and 0 with the first rule |

Two of the busy machines were taken away before their last runs were read. One busy run at `a092add` lost four sessions, to [a fault of starved clients](runs/review-starved-clients.md) that is older, and has been mended.

### What is left

- **At full size a killed master's connections close too late to help.** The kernel frees a process's memory before it closes its sockets, and in four runs of four the timeout came first.
  A replica then has 2.0 to 2.4 GB, of which 0.3 to 0.8 is not in huge pages. That part [is the cause](memory.md#a-killed-masters-sockets). At a tenth of the size the hint came first.
- Whether the repeats earn their keep is not shown. Under load the entries themselves are heartbeats, and the runs without repeats were nearly as good. An idle cell would have the longest timeout without them.
- A stall of over 100 ms two seconds before a fault seems to have doubled the timeout for that fault, in one run.
