# The storms, at cell version 8

Eleven storms had not been run at size since the credit, the refills and the stages were built. **None had a violation, a lost session or leader, a failed operation or an unprovoked election.**
What misses is logins: a crowd still delays those who are already served. **No figure here counts toward a mark,** since the marks are for scale 0.25 with sockets, or 1 packed.

## Each storm

`fc794137`, **packed, at scale 0.15,** with a warm-up of 15 s. Two ran side by side, each on 16 cores of an AMD EPYC that ran nothing else, with one disk. Each is one run, and some were cut short after the storm.

```sh
taskset -c 0-15 bastion-lab run lab/workloads/region-NAME.yaml --packed --scale 0.15 --set 'warmup: 15s' --json FILE
```

Times are in ms unless they say otherwise. "Later" is the worst second from 10 s after the storm, for which we take 50 as normal. The drivers keep up if their own delay is at most 10.

| | measured | the mark at 0.25 | later | the drivers' delay |
|---|---|---|---|---|
| `all-lock` * | worst second 73, the job's own calls included | 250 | 30 | 5 |
| `all-list` | 42 | 250 | 20 | 3 |
| `all-create` | 138 | 250 | 15 | **30** |
| `all-write` | 109 | 250 | 23 | 9 |
| `all-expire` * | 162, with 1.1% of the changes held | 250 | **82** in one second, and at most 43 in the rest | 6 |
| `restarts` | 44, at the handover | 250; 100 | | 3 |
| `starved` | every read was served; worst second 133 | nine tenths | 44 | 6 |
| `kill-cell` | writes resumed in 4.4 s | 10 s | 38 | **182** |
| `long-outage`, of 70 s and not 300 | current in 16 s | 20 s | | **143** |
| `wipe` * | **83 MB/s, and a worst second of 93** | 100; 50 | | **13** |
| `zone` | 107 at its loss. Current in 9.1 s; **670 meanwhile** | 1 s; 30 s; 250 | | **64** |
| `cold-start` * | **18 s.** The others' seconds were 410 to 1,575, and 2,596 near the kill | 15 s | | **157** |
| the first start | 9.2 to 11 s in eight runs; 14 to 18 in the four with * | 10 s | | |

\* The machine waited 216 or 314 s for its host's CPUs during that pair. In the others it waited 3 to 98.

In the long outage five closes went unconfirmed, and one session expired while it was being opened. The lab did not time any leader's election after it, so that part of the mark is unmeasured.
`region-herd` and `region-publish` were [run before](after-the-credit.md#storms-packed-at-025), and not again at size. Nor was a wipe under `peak`'s load.

`hundred-failovers` was run only **to its 45th fault, at scale 0.03,** with sockets, at `be6c9f0c` on three cores of a busy machine. Nothing failed, and no cache lapsed or was voided.
The worst second was 222 ms, against a mark of 250. The servers had 2,592 MiB at their peak and 2,522 at the end. We did not follow the disk.

## Logins

A proxy's window of Opens aimed at 120 ms over the quickest, and never fell below a 128th of its crowd. We suspected the aim. **The floor was as much to blame:** it is over a hundred Opens at each proxy, each with a dozen calls to follow, whatever the delay.
These are on the same machine, with only the two constants changed. Each is one run; the first row is the one above, on another host.

| aim; floor | `zone`: current, s | the others' seconds | caches lapsed | `cold-start`: current, s | the others' seconds before the kill | caches lapsed |
|---|---|---|---|---|---|---|
| 120; a 128th | 9.1 | 200 to 670 | 2,980 | 18 | 410 to 2,596 | 16,564 |
| 30; a 128th | 12 | 308 to 1,296 | 54,381 | | | |
| 30; a 2,048th | 17 | 158 to 443 | 896 | 26 | 129 to 432 | 497 |
| 15; a 2,048th | | | | 31 | 129 to 320 | 6,974 |

So on full cores pacing only chooses who waits, and an aim below 30 buys nothing. Their first starts took 11 to 15 s, so a lower aim may slow that too.
We did not keep the third row. By arithmetic, a cell whose calls take 100 ms for another reason would let in 80 logins a second at each proxy.

**What we built** (`relay/loginwindow.go`): a crowd may add 40 ms to the least delay that it has met, up to the old aim. The floor is what gets it through in 20 s, while an Open takes under 150 ms. Neither is ever above the old one.

It was measured only **packed at 0.02, on three cores of a machine with a load average of 60 to 80,** in turn with `fc794137`, with the faults brought forward. The drivers were 138 to 1,166 ms late.

| | before | after |
|---|---|---|
| `zone`: worst second | 1,742, 1,043, 2,499, 3,808 | 1,254, 1,222, 1,149, 1,586 |
| current, s | 7.4, 4.9, 7.4, 11 | 7.9, 6.5, 9.4, 10 |
| `cold-start`, with three replicas: worst second | 1,897, 2,541, 1,211, 904 | 1,606, **2,651**, 790, 755 |
| current, s | 12, 15, 14, 10 | 10, **22**, 12, 8.1 |
| first start in all eight, s | 4.0 to 15; median 6.0 | 4.5 to 9.6; median 6.4 |

It was better in three pairs of four for each storm, which is weak evidence. The new floor with the old aim gave 2,443 in one run of `zone`. **We expect the zone's 250 ms and the cold start's 15 s to be missed still.** Only cheaper logins can meet both.

## The cold start's worst seconds

At the kill the worst second was 2.2 to 2.6 s, whatever the aim. That is a cache lease. We believe that the crashed workers' sessions were still there, 8 s after their leases had ended, since expiries get an eighth of their window while the master is saturated.
A new master must take each to have a cache (F1), and gives each a grace period (F2). Two things agree with that. A second bump, of 56 to 112 ms, came 57 s after the kill, which is a lease and a grace period.
And at 0.02, with the dead expired first, a kill amid the logins cost 322 ms, no more than the seconds around it. We did not count the sessions.

To mend it the log must say that a session is past renewing before it is expired. That is a new rule of leases, and was not modelled or built.

## The wipe

It was not traced, and its host was the busiest. The rate includes the replica's start, and a plain restart took 2.2 to 3.2 s to be current, of the wipe's 9.4. The same run had seconds of 97 and 110 ms after the refill had ended.

## Two faults that a reading had found

- **A backlog shrank without end where each write takes over a second.** It was held to what had been served in the last second, which each refusal lessened. It now keeps the room with which its refusals began, up to 3 s of work.
  In a test of the core, with 1,000 offered a second, calls of 1.2 s made 26,272 in the second minute and calls of 2.5 s made 7,126. The test now requires 35,000 and 16,800. **Calls of over 3 s still shrink it.**
  To count only the wait at the proxy would be exact there, but a session cannot tell that wait.
- **`Revert` could be refused for overload between its transactions,** and leave a tree half reverted. Once it has begun it now waits and tries again.
