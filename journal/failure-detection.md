# How fast a silent master is noticed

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
