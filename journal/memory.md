# Where a server's memory goes, and how soon a replica is back

## The problem

The main job's servers took about 12,800 MiB, and the target was 8,200. A cell with 35 MB of files took over 4,000. A replica that was away
for ten seconds had only just enough log to return by, and took 5 s to start. A killed master's sockets closed later than the election timeout.

**Every timing here is from a 32-core virtual machine that was shared with other work**, at a load average of 40 to 270. Figures of memory varied by about 2%.

## The accounts

In MiB, under `tallowmere.yaml`, from heap profiles, `GODEBUG=gctrace=1` and `/proc/PID/smaps`. The rows are rounded, and were not all read at one moment.

| a replica | before | after | |
|---|---:|---:|---|
| nodes, their index, and contents of up to 256 bytes | 180 | 180 | 606,000 nodes |
| sessions and interests | 80 | 80 | a master has 40 more |
| the log | 135 to 270 | 205 to 220 | with what the allocator rounds up |
| recent contents | 256 | 32 | |
| **room for garbage** | **1,024** | **416** | |
| partly used spans, the collector's tables, and pages that are free or made ready ahead of the heap | 250 | 200 | by subtraction; up to 128 were made ready, and now 32 |
| Pebble's memtables and cache, outside Go's heap | 110 | 110 | |
| the program's file | 30 | 30 | shared, but counted for each process |
| **resident** | **2,150 to 2,500** | **1,200 to 1,420** | |

| a proxy | before | after |
|---|---:|---:|
| live: about 25 of cached answers, and the rest for 15,000 connections and their calls | 50 to 100 | the same |
| room for garbage | as much again | three quarters |
| **resident**, at most | **300** | **255** |

Only a third of a replica's live heap had pointers, which are what a collection has to follow. The room for garbage was one and a half times
the *whole* live heap, so every byte of log or contents cost two and a half.

## What changed

- **Contents.** The cache is 32 MiB. In a cold start the master then fetched 326 MB from its store, against 265: 256 MiB had held little that was read.
- **Garbage.** At most 416 MiB, or two thirds of a live heap that is larger than the main job's. What shrinks slowly is now the heap's whole size and not
  the garbage, so a dip in the live heap saves collections instead of returning pages.
- **A follower collects every 10 s, and not every 25**, at 0.5 s of CPU each time and not 0.75. That is 2% more of a core. Measuring the disk took 3%,
  since it looked at every file twice, ten times a second. It is now done twice a second while there is a GiB of room.
- **The log** is described [below](#the-log).

## The runs

Before is `aa6a33e`. The data was in a tmpfs, because the shared disk was nearly full. The runs are in order, and each has a kill, a pause and a cut:

```
bastion-lab run lab/workloads/tallowmere.yaml --dir /dev/shm/lab --set 'duration: 50s' --set 'events: [
  {at: 5s, do: kill_master, for: 10s}, {at: 23s, do: pause_master, for: 10s}, {at: 37s, do: isolate_master, for: 10s}]'
```

| | after\* | before | after\* | before | after | before | after |
|---|---:|---:|---:|---:|---:|---:|---:|
| `server_rss_mib` | 8,033 | 13,208 | 8,159 | 13,139 | **8,101** | 13,288 | **8,048** |
| `server_cpu_s` | 297 | 289 | 308 | 305 | 317 | 352 | 337 |
| `steady_p99_ms` | 26 | 20 | 18 | 22 | 21 | 21 | 12 |
| read p99, ms | 13 | 8.2 | 6.5 | 354 | 7.4 | 6.6 | 4.0 |
| the second of the kill, ms | 129 | 83 | 83 | 86 | 84 | 80 | 84 |
| from SIGKILL until a connection closed, ms | 66 | 107 | 66 | 97 | 64 | 100 | 55 |
| from the killed replica's start until it listened, s | 4.0 | 3.2 | 3.5 | 4.2 | 3.1 | 4.9 | 3.1 |

\* These still measured the disk ten times a second, and let a small heap have more garbage.

None had a violation, a lost session, a needless election or a snapshot. The CPU drifted by more than the two differ, so these runs could not show a change of a few percent.
The whole job, unshortened, was run once afterwards and took **8,087 MiB**, with no violation or snapshot. Its steady p99 was 136 ms and its restart 4.6 s, beside
compilers and tests that the other runs met less of. It has no run of the old program to compare with, so latency at full length has yet to be checked on a quiet machine.

`busy-names.yaml` ran with both programs at the same time, so that they met the same noise, for 45 s with one kill:

| | before | after |
|---|---:|---:|
| `server_rss_mib` | 5,216 | 3,506 |
| `server_cpu_s` | 205 | 199 |
| `steady_p99_ms` | 52 | 49 |

That is still 600 MiB for a replica: 140 live, of which over 100 are log and contents, 230 of garbage, and the last three rows of the first table.
**An idle replica takes 77 MiB** after four minutes, as it did before (79). 30 of that is the program's file.
One trial of `bastion-lab peak --from 80000 --to 80000` with each had a p99 of 18.9 ms before, and 16.5 after.

## The log

The main job writes about 11 MB of log a second. The log was cut to 128 MiB whenever it reached 256, so at worst it held 12 s, and a replica that
is away for ten and starts in four needs 14. It is now trimmed, 16 MiB at a time, to 192 MiB, which is 18 s. A smaller state keeps only its
own size, and at least 64 MiB, since its snapshot is as cheap to send. Trimming never asks for a flush. The old rule stays, as the bound that does.

A replica with a million sessions takes longer to start, and so the cell keeps three times as much. That is about 50 s, where the slowest start that
[we have seen](million.md) took 24. **It was not run at that size.**

We did not build the alternative, in which only the master keeps a long log, and only while a follower is away. It would save about 130 MiB at each follower,
but a failover during a replica's restart would then cost a snapshot of 2 GB.

## A start

With the main job's disk in the page cache, a start took 2.3 to 3.0 s: 0.1 for the log, 0.1 to open Pebble, and the rest in one goroutine. That spent 0.45 s on reading
records, 0.95 on nodes, 0.5 on interests and 0.1 on sessions. The four goroutines that check the contents finish long before it. Under load every part took about twice as long.

Records are now read and decoded by one goroutine and put in the state by another (`replica.stateLoader`), for snapshots too. The same disk opens in 1.65 to 1.75 s.
A million sessions with 11 million interests take 4.6 s more, against 5.4 (`go test ./internal/server/replica -run - -bench LoadAMillion`). Four fifths of that is interests.
So a start at that size should take 7 s on this machine and 14 under load, but we have timed no real one.

## A killed master's sockets

The kernel frees a process's memory before it closes its files. A small program that held 1 GiB and one connection was killed nine times in each way. These are the ms until the other end saw the close:

| | all in huge pages | 128 MiB more, in small pages | half in small pages |
|---|---|---|---|
| it holds the connection itself | 12 (8 to 26) | 36 (19 to 54) | 75 (56 to 96) |
| a child holds it, and has SIGKILL for its parent-death signal | 5 (0.5 to 22) | 0.4 (0.4 to 22) | 0.6 (0.3 to 69) |

So small pages are the cost, and **less memory did not mend it**: the close now takes 55 to 66 ms, and the second of the kill is as before. A replica still has about 400 MiB in small pages.
Pebble takes 110 from C's allocator. The rest is Go's heap, whose huge pages are split when the runtime returns a few of their small ones to the system, mostly while the lab loads its files.

- **A steady heap** was meant to stop that returning. It did not, which was our wrong guess.
- **Without cgo** Pebble's memory is in Go's heap. At scale 0.15, in one run beside the usual build, the close took 24 ms against 41, for 4% more CPU and 5% more memory. We left it.
- **A child that holds a connection to each peer** does not depend on memory, and is the design to build if the 50 ms are wanted. It is late only when the thread that
  started the child is the one that frees the memory. But it takes another process, a new one at each reconnection, and a new role in the peers' protocol. We did not build it.
