# The lab at the size of a region

`region` at scale 0.25 (250,000 sessions) never finished on 32 cores, and nobody knew how much of that was the lab.
Every figure here is of `b30bd03c`'s servers. Those on 32 cores are of its client too.

**In short.** The drivers became 2 to 17% cheaper, not several times: two thirds of a driver is the real client and its sockets.
What helped was to remove stalls of the lab's own making. It now completes 82 to 96% of the reads of scale 0.25, until the cell collapses
some 20 s later. **No run at 0.25 has finished**, and the machine is full at that size even before the collapse.

## The floor

On this kind of machine (AMD EPYC, virtual, other cores busy) a dependent cache miss took 351 ns, and the first touch of 2 MiB 7 ms.
A session is used twice a second, so all its memory is cold. A driver of 14,500 workers, from its profile:

| | each | cores at 0.25 | floor |
|---|---|---|---|
| a hit in the client: about 15 dependent misses and a system call | 6 µs | 2.9 | 3 misses, 1 µs |
| a hit in the lab: drawing, timing, recording, and 0.9 µs to sum the bytes | 2.5 µs, was 4.9 | 1.1 | the sum and one miss, 1.3 µs |
| a KeepAlive in the client, with its renewal; half is system calls | 40 µs | 5 | two system calls, 16 µs |
| looking at a lease | 5 µs | 0.7 | nothing, if `Stats` counted lapses |
| Go's scheduler | | 1 to 3; less when the machine is full | |

## What each change gained

`region --scale 0.015` without events, 15 s on six cores of a busy machine, two runs each. Each row adds to those above it.

| | drivers' CPU, s | in the profile, of 10 s |
|---|---|---|
| before (`1160340d`) | 23.8, 23.9 | |
| paths are built when needed | 24.4, 25.0 | dispatch 3.1 → 3.5 s; kept for memory, 0.5 GB a driver at scale 1 by arithmetic |
| a hit touches one record, and meters in batches | 24.6, 24.0 | dispatch 3.5 → 2.6 s |
| one look at a lease for each renewal, not four | 24.3, 28.1 | no gain: the cost is the first touch. Kept, as it counts lapses |
| one goroutine for a session's watches, not eleven | 29.8 (it stalled), 25.6 | no gain in CPU or resident memory. Its effect on collections was not measured |
| a listing is summed in one pass | 24.4, 24.4 | 0.72 → 0.55 s |
| one collection after the login | 22.0, 21.6 | fresh pages 0.4 → 0; growing stacks 0.3 → 0.05 s |
| elections during the login | 22.9, 22.6 | lapses at the start: 4,900 to 8,400 → 0 |
| one dispatcher, so that Go's monitor sleeps | 19.6, 19.8 | none: profiles do not show that thread |

Two threads for a driver took as much CPU as four, with more lag in one run of two. One thread collapsed.
Our wrong guess was that the lab's bookkeeping was most of a hit.

## Old drivers against new, on 32 idle cores

Three alternating runs each, with a warm-up of 10 s and profiles taken. Times are in ms. "Old" is `b30bd03c` with `1160340d`, which only measures and creates files faster.
No finished run had a violation, a loss, a failure or an unprovoked election.

| `tallowmere`, 45 s | old | new (`08ec5b74`) |
|---|---|---|
| drivers' CPU, s | 496, 469, 453 | 433, 436, 426 |
| their lag at p99 | 6,199; 4,001; 2,752 | 1.5, 1.5, 1.5 |
| servers' CPU, s | 361, 347, 332 | 329, 336, 323 |
| worst second | 101, 86, 93 | 86, 102, 79 |
| steady p99 | 43, 37, 32 | 15, 15, 14 |
| held changes | 67, 66, 67 | 13, 12, 21 |
| first start, s | | 12, 13, 12 |

The short warm-up is unfair to the old lab, which filled caches in it. With the full 20 s its steady p99 was 16 to 21.

| `region` at 0.1, 25 s | old | new (`12558f9c`, still two dispatchers) |
|---|---|---|
| drivers' CPU, s | 228, 236, 329 | 224, 232, 232 |
| their lag at p99 | 106; 3.4; 5,373 | 2.5, 4.6, 3.6 |
| servers' CPU, s | 190, 198, 247 | 200, 206, 208 |
| worst second; of reads | 506, 113, 1,950; 233, 17, 6,778 | 55, 189, 108; 25, 72, 70 |
| steady p99 | 266, 35, 1,157 | 21, 58, 38 |
| `watch_ms` p99; first start, s | | 27, 80, 44; 32, 33, 43 |

The host withheld 68 to 358 s of CPU in each of these. In one, creating the files took 128 s and not 30, for a reason that we did not find.

| `region` at 0.25 | old | new (`9f851914`) |
|---|---|---|
| thousands of reads a second in the first 15 s, of 485 | 2 to 5 | 396 to 466 |
| slowest change then | 5 to 14 s | 1.2 to 3.9 s |
| caches lapsed in each 5 s then | | 1,500 to 27,000 |
| the most in 5 s afterwards | | 120,000; 225,000; 225,000 |
| reads at the end, thousands | 3 to 4 | 2 to 3 |

All six were stopped when their traffic ended, so **their answers were not checked**.

## What gives way first

Cores, in the 10 s after the warm-up, before any fault or the burst. Totals are of three runs, and their parts of one. Parts may overlap.

| | at 0.1 | at 0.25 |
|---|---|---|
| **master** | 1.8 to 2.0 | 2.2 to 2.4 |
| its loop | 0.73 | 0.82 |
| `Master.Receive`; calls, of that | 0.18; 0.10 | 0.44; 0.29 |
| `Node.Process` | 0.25 | 0.30 |
| `Outbox.Flush` | 0.32 | 0.14 |
| revalidation | none seen | 0.11 |
| encoding `DirEntry`; `tree.page` | 0.03; 0.04 | 0.14; 0.07 |
| the collector | 0.11 | 0.55 |
| **a follower** | 0.4 to 0.6 | 0.7 |
| **a proxy** (of 7; of 15) | 0.52 to 0.59 | 0.48 to 0.58 |
| sockets; the collector | 0.29; 0.04 | 0.23; 0.08 |
| **a workers' driver** (of 6; of 14) | 1.0 | 0.72 to 0.84 |
| the client's timer; receiving; `Read` | 0.24; 0.19; 0.19 | 0.27; 0.25; 0.11 |

1. **The master's loop.** Changes take seconds while hits are still served. It is 73% busy even at 0.1.
   Under load it also sends whole listings of 484 names, we believe because their watchers are too far behind for edits.
2. **The machine.** Drivers take about 13 cores, proxies 8 and replicas 5, with hits already falling off. Extrapolated from 0.1 they want 35.
   So part of those seconds may be waiting for a core; these runs cannot tell the two apart.
3. **Lapses.** By the kill or soon after it, half or more of the caches lapse, and the cell does not recover.

Two of the lab's faults showed in those runs, and `08ec5b74` mends both. **It has not been run at 0.25.**

- In two runs reads fell to a tenth while most caches were still good. We believe this is why: behind 16,384 waiting misses a driver drew no reads at all,
  and 900 a second reach that in 18 s. Earlier figures such as "2% of reads hit the cache" may include this.
- With directories watched while their members logged in, the login took 170 s, against 60 to 85 when all sessions open first.
  The first start opens them first again. `region-cold-start` cannot avoid it.

That does not prevent every collapse. At scale 0.03 on six cores, beside other work with a load average over 400, reads still fell to 4%.
A driver that is short of CPU starves its dispatcher too.

## What to do in the client

Scale 0.25 needs about five cores back, and the lab's own code has under two.

- **A hit** goes through the client, its driver, the session, a map (four misses), the entry, two answers, the stat and the ACL, and reads the clock by a system call.
  Keep the finished `File` in the entry, and bound the clock from the vDSO. We estimate 1.5 to 2 cores.
- **A KeepAlive** starts a goroutine from a timer, and sweeps every entry of the cache. Its renewal takes two reads, the second of which finds nothing.
  Skip the sweep while nothing is invalid. The rest falls only with fewer KeepAlives, which would also relieve the proxies.
- **A login** greets the given addresses for their votes, and the lab gives every proxy's. A session takes 48 kB of live heap, and leaves 68 kB of garbage by the time its driver has logged in.

## Measuring again

`lab/build-against.sh b30bd03c DIR` builds that commit's servers, and today's lab with its client. Then:

    DIR/bastion-lab run lab/workloads/region.yaml --scale 0.25 --set 'warmup: 10s' --set 'duration: 40s' --profiles profiles

Creating the files takes 65 s. A driver still has at most 256 misses at the cell, so the cell feels a lapse less than it would from separate machines.
