# A quarter of a region on one machine

`region` at scale 0.25 [had never finished](region-lab.md). With [late renewals](late-renewals.md), [wide invalidations](wide.md),
[listings by changes](listings.md) and [cheaper sessions](session-cost.md) it does, with no violation and no lost session. It misses its marks of latency.
This entry asks why, and what the lab can do about it.

**In short.** Two things are full. The master's coordinator is about 90% busy, and the machine has about 26 cores' worth of work.
No placement of the processes mended that.

## Where the cores go

From the kernel's count for each thread, over 4 s without faults on an otherwise idle machine:

| | cores | waiting for a core |
|---|---|---|
| 18 drivers | 11 to 14 | 24 to 53 |
| 15 proxies | 8 to 9 | 12 to 28 |
| the master | 1.5 to 2.5 | 1 to 3 |
| four followers | 2 | 2 to 3 |

A fifth of each core was idle in nearly every run, while dozens of threads waited. We believe that Linux stops looking for an idle core at about that load; we did not confirm it.

By arithmetic, about 350,000 frames a second pass between clients and proxies, and 250,000 of them are KeepAlives and renewals. A write to a cold socket takes about 17 µs.
The kernel's profile is flat, and no call in it can be avoided. So only fewer frames would free much of the machine.

## What was tried

These runs have a fifth of the addresses and a tenth of the other files, a warm-up of 8 s, and 19 or 20 s with one kill of the master.
Times are in ms. None had a violation, a lost session or an unprovoked election.

| | steady p99 | worst second | caches lapsed |
|---|---|---|---|
| **before the shards** | | | |
| drivers and proxies at nice 15, as they were | 503, 231, 193 | 868, 386, 279 | 16,024; 2,628; 1,468 |
| all at one priority | 173, 187, 208 | 406, 338, 305 | 0 |
| **with the shards** (`e8805d18`); a cache lease of 2.3 s, then one of 2.7 | | | |
| nice 15 | 1,840\*; 620\* | 2,268; 949 | 172,899; 5,631 |
| one priority | 136; 173 | 214; 252 | 0 |
| and two threads for each driver and proxy | 287; 153 | 401; 226 | 6; 0 |
| **with the links' writers,** at one priority; one run each | | | |
| no process is pinned | 254 | 329 | 0 |
| the replicas have six cores to themselves | 203\* | 257 | 0 |
| and drivers and proxies have two threads | 422\* | 605 | 18,830 |
| the replicas have eight | 224\* | 574 | 6,618 |
| five, and the rest share in groups of three | 1,578\*\* | 3,284 | 405,272 |
| six, and the proxies have ten | 4,111\*\* | 13,287 | 677,736 |
| **at `26229af5`,** beside other work that took five cores; one run each | | | |
| one priority | 405 | 641 | 0 |
| nice 5, which is kept | 127 | 165 | 0 |

\* The host withheld 50 to 240 s of CPU. \*\* It withheld 720 and 1,330 s, so these say nothing of their placement. They do show a cell that is far short of CPU losing no session.

- **A large difference of priority** made things worse. In one look, some cores had 19 runnable threads and others none. Linux balances weights, and one replica's thread weighed as much as 28 of the others. With none, the master waited for a core longer than it ran.
- **A longer cache lease** saves a sixth of the KeepAlives, and saved the proxies 1 to 7%. Every write behind a dead cacher would wait 0.4 s longer. It was not kept.
- **KeepAlives aligned to 40 ms** were aligned across the whole machine, which shares one clock. Each process now has its own phase, and the grain is 10 ms. We guessed that this was the cause of the waits; the runs after it are no better beyond their noise.
- **A KeepAlive on every frame** would save 5% of them, by arithmetic. Not built.
- **Renewals that the proxy sends unasked,** timed from the client's last KeepAlive, would save a quarter to a third of those frames. That changes L2, and needs a model. Not built.

On a machine that others use, `nice` does not protect a run: with automatic scheduling groups it counts only within one terminal's processes.

## A zone that returns

`tallowmere-zone` at `d668e559`, with a warm-up of 8 s, beside other work. It had no violation and lost no session.

| | mark | measured |
|---|---|---|
| the second in which the zone is lost | 1 s | 174 ms |
| changes held by dead caches | 3 s | 2.4 s |
| its 30,000 clients are current | 30 s | 10.1 s |
| the others' worst second meanwhile | 250 ms | **4.8 s** |

Drivers ran out of descriptors in that run. Two more, with enough drivers and the zone away for only 4 s, gave 6.4 and 5.7 s. In the second a change was held for 3.3 s, as the zone came back.
In one sample of that run the master had only 324 changes waiting, the machine was full, and the drivers were 5 s late. Each driver holds both the living clients and the new ones,
so one machine cannot say how much is the product's. Two things to try: proxies pace their accepts by how late their other work is, and new clients
wait a moment for their own zone's proxies, which start at the same instant, before they spill over.

A run of `region-zone` before that commit never recovered. The lab had dealt the whole lost zone to a third of its drivers, which ran out of descriptors.

## What would break at ten million sessions

This is arithmetic on today's costs, for ten times scale 1. [Scale 1 itself](region-machines.md#a-million-sessions-again) fills the master with a third of its changes.

1. **The coordinator.** At the 30 µs that we measured at best, 220,000 changes a second are seven cores of serial work. Reads stand still for part of it, and every follower applies them on one goroutine too. That takes several raft groups, divided by subtree, behind the same proxies.
2. **Interests.** Half a million misses a second would each be logged and applied by five replicas. Proxies already index them, and would have to be their only record.
3. **Memory and starts.** The state would be over 30 GB, and take about a minute to load on eight cores, against a grace period of 45 s. The log would hold 10 s of a burst.
4. **Links.** With 800 proxies, a write to each in every turn is several cores, and a popular write waits for the slowest of them. Proxies would need a second tier.
5. **KeepAlives.** Five million a second are about two cores at the master. Proxies would have to renew within leases of their own.
6. **A lost zone.** Expiry is paced at 11,000 sessions a second, so its 3.3 million would take five minutes.
7. **A failover.** At a million, revalidating the lapsed caches already takes longer than the 20 s between faults. Ten million would need minutes, unless a new master could say what each client missed.
8. **A login.** A million take 93 to 132 s with the coordinator full, so ten million would take about twenty minutes.
