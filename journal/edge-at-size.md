# The proxies' nap and garbage, measured at size

[edge-cost](edge-cost.md) left `region` at scale 0.25 with 26 cores of work, and tried its ideas on one proxy. We tried more, on whole workloads.

**In short.** Two changes were kept. Both shorten waits, and **neither saves much CPU**. They meet none of the marks for the steady p99, the CPU or a write's p50.

## Where the cores go

`region` at 0.25 and `fa4dfec0`: 2.3 s of a profile with the kernel in it, just after a failover. Other work took 6.4 cores.

| drivers, 11.5 cores | | servers, 14.1 cores | |
|---|---|---|---|
| the client sends KeepAlives | 2.3 | proxies' writers, mostly of renewals | 3.2 |
| it reads frames and acts on them | 3.1 | their pollers, which also write most replies | 3.6 |
| calls, with the lab's part | 1.2 | replicas' goroutines, and proxies' ticks | 4.5 |
| the lab: hits, sums, leases and listings | 2.6 | collection | 0.5 |
| Go's scheduler | 1.6 | Go's scheduler and monitor | 1.4 |
| the rest | 0.7 | the rest | 0.9 |

KeepAlives take about 10 cores in all. Over 4 of those are inside `sendto`, which on loopback also receives the packet and acknowledges it.

## Kept: a proxy collects less often

A proxy with 15,000 clients has 100 MB live, in 750,000 objects, and makes 12 MB of garbage a second. It collected every 6 s, on all its threads, for 0.3 to 0.6 core-seconds.
It may now keep four times as much garbage, within an eighth of its memory. It then collected once in 39 s, not six times.
**The cost:** its peak went from 251 to 474 MiB. A proxy with 512 MiB is as it was.

One run each, in the order A, C, B, on an idle machine of 32 cores: `region` at 0.25 with fewer files, for 26 s with one kill.

| | A: as before | B: collects less often | C: B, and drivers on one thread |
|---|---|---|---|
| worst second: changes; reads, ms | 202; 220 | 133; 36 | 128; 54 |
| steady p99; write p50, ms | 119; 19.5 | 75; 14.3 | 91; 15.0 |
| drivers' lag, p99, ms | 36 | 9 | 25 |
| CPU, s: servers; drivers | 340; 320 | 333; 322 | 351; 275 |
| servers' memory, MiB | 13,498 | 17,457 | 17,648 |
| seconds for which the host withheld its processors | 37 | 15 | 33 |

The host favoured B, so part of its gain may be the host's.

## Kept: no nap in a cell of up to eight proxies

Every process changed its ways at random each half second, on an idle machine, with no faults and with fewer files or bundles. Each figure is the fitted effect of one change by itself, in percent:
**proxies' CPU; write p50; write p99**. The p99 is a typical half second's. Latencies are good to about 8 for `region`, and 1 to 3 for the others.

| | `tallowmere` at 0.15 | `tallowmere` | `region` at 0.25 |
|---|---|---|---|
| as it was, in cores and ms | 0.63; 3.22; 6.5 | 3.07; 4.91; 10.1 | 8.29; 21; 76 |
| **no nap, and the poller waits in the kernel** | **-9; -8; -14** | **+3; -4; -4** | -3; -2; +15 |
| no nap, and it waits in Go's poller | -4; -6; -7 | +7; -3; -3 | -3; +5; +12 |
| KeepAlives go to the master every 3 ms, not 10 | +5; +2; -3 | +5; +1; -1 | +1; +2; +2 |
| the poller writes renewals itself, eight at a time | +1; +1; +3 | -3; +2; +7 | -2; -10; -14 |
| kernel time slices of 0.2 ms | | -3; -3; -3 | +1; +4; 0 |
| four threads for a proxy, not eight | | -1; 0; +1 | -3; +14; +20 |

Larger cells keep the nap, which bounds the master's reads. The poller waited in the kernel for up to 8 ms in these runs. It is shipped with 2, which was not measured by itself.

## Removed: drivers on one thread

In `15034633` a driver runs on one thread whenever that is enough, so that no frame wakes another. This is a gain of the lab's, and none of the product's.
Switched each half second, it saved 12% of the drivers' CPU and 31% of a write's p50. In whole runs (C above) it saved the CPU, but waits were no shorter and the lag was nearly three times as long.

## What stands in the way

- **`region`'s p99.** In one sample of 4 s, proxies and drivers ran for 20 cores' time, and waited for a core for 33. No change above removes a tenth of the work.
- **A write's p50.** A check of a sequencer writes nothing to disk, yet took 2.66 ms against a write's 3.22, and 4.39 against 4.91. The nap was 0.2 to 0.3 of that. We infer that most of the rest is at the master.
- **`tallowmere`'s CPU.** The mark needs about 2.5 cores less, and all the proxies together take 3.1.

## Not built

- **A cache lease of 2.7 s, renewed every 2.4.** With `--cache-lease 2.7s --session-lease 15s`, a proxy took 9% less CPU and its drivers 7% less, in one pair of runs on a busy machine.
  As a default it would meet no mark, and would take 0.4 s from the slack of P10 and of every limit of 3 s on a held write.
- **KeepAlives that ride on calls.** By arithmetic they would save a tenth at most, since most sessions call far less often than they renew.
