# The main job at cell version 4

What [checksums](../checksums.md), [polls](../confirmation.md) and the other fixes since `b30bd03c` cost, at full size.
The median write is 1.5 ms slower, or 29%, and the p99 away from faults 21%. Polls account for about all of the first.
The servers' CPU did not measurably change.

Each comparison had a fresh 32-core virtual machine (AMD EPYC, 128 GiB) for servers and clients together, and ran the two builds in turn.
Times are in ms, and pairs are p50 / p99. No run that finished had a violation, a lost session or leader, a failed operation or an unprovoked election.

## All the fixes

Before is `b30bd03c`'s servers and client under the drivers of `26b94294`. After is `26b94294`. To repeat it, from that commit:

```sh
lab/build-against.sh b30bd03c before
make build
before/bastion-lab run lab/workloads/tallowmere.yaml --json before.json
bin/bastion-lab run lab/workloads/tallowmere.yaml --json after.json
```

| | before, 1 | 2 | 3 | after, 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| p99 of changes in the worst second | 90 | 104 | 118 | 98 | 139 | 155 |
| which second that was | 55 | 73 | 73 | 55 | 70 | 39 |
| as the master is killed; paused; cut off | 64; 88; 90 | 102; 82; 97 | 90; 78; 83 | 93; 96; 98 | 90; 98; 106 | 88; 106; 100 |
| away from faults | 18.3 | 15.0 | 17.2 | 19.1 | 20.9 | 24.8 |
| write | 5.2 / 18.5 | 5.0 / 15.6 | 4.9 / 19.5 | 6.4 / 20.7 | 6.5 / 22.5 | 6.9 / 29.2 |
| compare and swap | 7.8 / 26.5 | 7.5 / 22.2 | 7.3 / 26.3 | 10.7 / 31.7 | 11.0 / 34.3 | 11.7 / 43.9 |
| check of a sequencer | 2.8 / 10.9 | 2.7 / 9.0 | 2.5 / 8.7 | 4.6 / 12.6 | 4.8 / 13.5 | 5.0 / 15.5 |
| read | 0.35 / 3.1 | 0.34 / 2.7 | 0.34 / 2.5 | 0.34 / 3.8 | 0.35 / 4.1 | 0.35 / 4.1 |
| longest time without a write | 76 | 84 | 83 | 76 | 79 | 86 |
| longest wait for a silent cacher | 2,349 | 2,348 | 2,355 | 2,392 | 2,351 | 2,352 |
| caches that lapsed | 0 | 0 | 0 | 11 | 0 | 7 |
| servers' CPU, s | 583 | 566 | 541 | 562 | 582 | 581 |
| servers' memory, MiB | 8,095 | 7,954 | 7,992 | 8,189 | 8,114 | 8,219 |
| drivers' lag, p99 | 2.0 | 1.6 | 1.4 | 1.5 | 1.6 | 1.9 |
| the machine's wait for its host's cores, s | 48 | 7 | 4 | 5 | 4 | 47 |

- In four runs the worst second was not that of a failover. Every run has a spike of 53 to 139 ms between seconds 70 and 73, 5 to 8 s after the cut heals. Its cause was not sought.
- Nor was that of the lapsed caches, which only the new build had.
- `watch_ms` had no samples: it covers this workload's watches only from `d6f25779`.

## Polls alone

`d0790feb` beside its parent, `0d8f3ab5`, which already has both kinds of checksum. Each has its own lab.

```sh
make build
bin/bastion-lab run lab/workloads/tallowmere.yaml --json out.json \
  --set 'warmup: 15s' --set 'duration: 25s' --set 'events: [{at: 15s, do: kill_master, for: 5s}]'
```

The first run without polls was stopped at a limit of 135 s, and gave no figures. The others took 123 to 127 s, so that limit was too tight.

| | without, 2 | 3 | with, 1 | 2 | 3 |
|---|---|---|---|---|---|
| p99 of changes in the worst second | 103 | 185 | 258 | 298 | 153 |
| as the master is killed | 82 | 102 | 103 | 75 | 122 |
| away from faults | 52 | 88 | 129 | 151 | 70 |
| write | 5.4 / 48 | 6.3 / 77 | 7.7 / 108 | 7.2 / 111 | 6.6 / 66 |
| compare and swap | 8.1 / 75 | 9.4 / 115 | 13.1 / 148 | 12.3 / 164 | 11.2 / 98 |
| check of a sequencer | 2.7 / 15 | 3.3 / 22 | 5.5 / 24 | 5.2 / 22 | 4.7 / 21 |
| read | 0.35 / 3.9 | 0.38 / 4.5 | 0.37 / 6.2 | 0.36 / 5.9 | 0.35 / 5.3 |
| caches that lapsed | 141 | 133 | 132 | 174 | 66 |
| servers' CPU, s | 201 | 216 | 214 | 211 | 204 |
| servers' memory, MiB | 7,469 | 7,608 | 7,567 | 7,464 | 7,618 |
| drivers' lag, p99 | 2.0 | 2.5 | 2.4 | 2.4 | 1.9 |
| the machine's wait for its host's cores, s | 3 | 9 | 8 | 10 | 1 |

At the median, polls add 1.4 ms to a write, 2.2 to a check and 3.5 to a compare and swap. All the fixes together added 1.5, 2.2 and 3.5.
So the rest add little, but that is a subtraction, and rests on two runs that differ by 0.9 ms.

These tails cannot be set beside the first table's. Each worst second was among the first eight, before the fault, probably because the warm-up was short
and that lab began it while caches were still lapsing (`9f851914`). They were mostly worse with polls.
