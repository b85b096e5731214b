# The main job on separate machines

On loopback bytes are free, and a killed process closes its connections. Does the main job hold with real links, and a
master that simply vanishes? The targets: no violation, no lost session, and without packet loss a worst second of 1 s or less.

## With clients that stay

**No run had a violation, a lost session or a failed operation, and the worst second met its target in each, even with 1% packet loss.**
These are the first runs without counters since [the mends below](#why-clients-left-their-proxies).

At `73a2210`, scale 1, with the defaults, in the clear. The machines, commands and faults are [as before](#how-they-were-made), on new machines of the same sizes.
Each run began from a copy of the same freshly set-up disks. Clocks were set beforehand, and the runs were merged with 16, 15 and 23 ms.
We meant to make three runs without loss, and had machine time for two. These are all the runs made.

| run | loss | checked | violations, lost, failed | worst second, ms | at the three faults | longest gap | steady p99 | read p99 | `held.max_ms` | hit ratio |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | | 41.7 M | 0 | 647 | 342, 358, 647 | 317 | 184 | 12 | 4,526 | 0.982 |
| 2 | | 41.7 M | 0 | 422 | 367, 384, 422 | 245 | 105 | 13 | 4,533 | 0.982 |
| 3 | 1% | 41.6 M | 0 | 546 | 388, 354, 546 | 132 | 247 | 12 | 4,533 | 0.982 |

The logs show that each fault met the master, and that there were three elections and no more once the sessions were open. The replica that lost power was
proven again within 3 s of being started. **There was no storm**: by 5 s after the warm-up proxies had taken 684, 690 and 688 new connections, at the pace at which
the workload itself replaces clients. It had been 18,000 to 63,000.

What the master's machine sent, in MiB/s. The later periods include replicas catching up.

| run | warm-up | 0-14 s | 17-34 s | 37-54 s | 57-75 s | busiest second |
|---|---|---|---|---|---|---|
| 1 | 73 | 37 | 37 | 39 | 38 | 156 |
| 2 | 72 | 38 | 37 | 41 | 38 | 186 |
| 3 | 73 | 38 | 38 | 56 | 39 | 230 |

Percent of each machine's cores over the timed part, kernel and tunnels included, and in brackets what its host withheld besides.
No replica's process passed 2.6 GiB, and no proxy's 250 MiB.

| run | r0 to r4 | proxies | shard 0 | clients: least, median, most |
|---|---|---|---|---|
| 1 | 24 17 20 11 10 (0 to 15) | 26 25 27 22 24 24 24 25 (0 to 14) | 23 (15) | 32, 46, 57 (0 to 31) |
| 2 | 18 17 18 9 17 (0 to 8) | 27 24 26 22 21 22 25 24 (0 to 12) | 21 (12) | 29, 46, 57 (0 to 35) |
| 3 | 17 17 16 15 11 (0 to 4) | 25 25 28 23 23 25 23 25 (0 to 14) | 21 (9) | 28, 46, 59 (0 to 32) |

**The steady p99 is still far above that of one machine.** Without loss an ordinary second's p99 was 30 to 60 ms, and a bare round trip's about 10. A few seconds
make the rest, and the same ones in both runs: at 1 s (247 and 282 ms), at 29 s (391 and 343) and at 66 s (168 and 138). In run 1 each came with a burst of reads, and
with segments sent again by proxies and clients alike. We take them for writes to popular names, but **did not trace them**. With loss nearly every second's p99 is
230 to 270 ms, about one retransmission timeout of TCP. In run 1 the cold start's reads went on for 17 s of the warm-up's 20, so there is little to spare.

## Why clients left their proxies

The runs [below](#since-proxies-keep-bytes) had a storm of reconnections in the cold start, and lost a session in it. **A proxy was overrunning its own
link.** It now paces its large answers, and the storm is gone; but on starved machines caches fill more slowly.

We built a copy in which a client that leaves says why, with its socket's `TCP_INFO`, and a proxy says how long its batches wait. Every machine also
timed bare UDP round trips. The cell was three eighths of the full one, with the same load on each machine: scale 0.375, three proxies, 38 client machines,
no faults. Each row below is one run.

On quiet machines nobody left at all. With each proxy's link capped at 300 Mbit/s the storm came back:

| 33,750 sessions, capped | clients that left | least lease left to one, s | segments sent again, most in a second | a change at the master, ms: worst second's mean | caches full, s |
|---|---|---|---|---|---|
| as it was | 10,837 | 5.1 | 39,208 | 46 | 14 |
| clients allow a pong 10 s more | 1,117 | **1.8** | 41,142 | 81 | 15 |
| the proxy paces | **8** | 8.7 | 4,049 | 11 | 12 |

All 10,837 left for want of a pong. The proxy's kernel had acknowledged the ping in 9,257 cases, and its 10 ms tick was never over 30 ms apart. So the pong
was in the kernel, behind a lost segment. Eleven thousand connections may each send ten segments unasked, and TCP does nothing about their sum: a proxy
offered about 65 MiB/s to a link of 36, and nearly a fifth of the UDP probes were lost. The proxy's link to the master shares that queue, so its
batches of reads took 200 to 300 ms where they take 10. That is one way for one proxy's reads to fall far behind.

**Our guess, that clients were too hasty, was wrong.** Patient ones sat through TCP's doubling timeouts until their leases had nearly run out, and
held up writes meanwhile. To leave was the right thing to do. The session that was lost had that patience if it had moved twice, so this fits
[the mend that we made by reading](bugs.md). But no session was lost in any of these runs, so that one is **still not traced**.

The mend is `wire/pacer.go`. Answers of 4 KiB or more share a window of 1 MiB that the kernel has not yet seen acknowledged. All else passes them, and
while 8 MiB wait the proxy sends the master no more reads. We chose a fixed window over a rate steered by loss or delay, since a starved host
shows both when the link is not to blame. We tried no other size.

### Starved machines

Next, with no cap, a real-time busy loop took 40% of every core of the proxies and clients, in random bursts of 10 ms on average.

| 33,750 sessions, starved | clients that left | of those, with bytes unread in their own socket | caches full, s | steady p99, ms |
|---|---|---|---|---|
| not starved, nor paced | 0 | | 3 | 16 |
| not paced | 424 | 409 | 4 | 134 |
| paced | 23 | 23 | **8** | 137 |

That is a second cause. The library took prompt timers as proof that it was not itself overloaded, but at the median they were 38 ms late, while
the newest unread bytes had waited 236 ms, and some 1.2 s. A client now looks in its socket before it leaves.

It also shows how a steady p99 of 160 ms can come about with nothing wrong in the cell. A change still took about 5 ms at the master. The rest was on the
way: a bare round trip's p99 went from 4 ms to 56 between client and proxy, and from 5 to 43 between proxy and replica. We changed nothing for that.

### At full size, with both mends

At `461e28b`, with the counters, on the machines and with the faults described below. Hosts withheld up to 20% of a proxy and 23% of a client.

| checked | violations | sessions lost | clients that left | worst second, ms | at the three faults | longest gap | steady p99 | read p99 | `held.max_ms` | hit ratio |
|---|---|---|---|---|---|---|---|---|---|---|
| 41.6 M | 0 | 0 | 0 | 384 | 318, 345, 335 | 246 | **187** | 9.8 | 5,342 | 0.985 |

The master sent 74 MiB/s in the warm-up, and 37, 38, 57 and 39 in the four periods below. Replicas used 13 to 17% of their cores, proxies 19 to 26%, and clients 21 to 61%.
Clocks were set beforehand, and it was merged with 18 ms. An ordinary second's p99 was about 50 ms, and a change took 7 at the master. The worst second came as
the cut healed, with a burst of 100,000 reads. **We did not trace** that, nor the other few seconds that make the steady p99.

**The price.** Five proxies had no queue of reads after 2 s, but the slowest had one for 19 s of the warm-up's 20. In a warm-up without pacing on the same machines that was
12 s, and 145 clients left. Which proxy is slow differs from run to run. Its waiting clients ping about once a second each, and that may be a quarter of its packets: the next thing to cut.

A run with 1% loss **has no result**: we gave one shard its start too late, so it could not be merged. In the other hundred, 9 clients left a proxy and none reported an error.
One of the small runs was spoiled by a like mistake. These are all the runs made.

## Since proxies keep bytes

**No run had a violation, and the worst second met its target in all three runs without loss. But run 1 lost one session of 90,000**,
in its warm-up. We have since mended [one way in which that could happen](bugs.md), and have not run it again. With 1% packet loss no session was lost.

At `cb91b5c`, scale 1, with the defaults, in the clear. The machines, commands and faults are as [before](#the-first-runs): five replicas and eight
proxies of 8 cores, 100 clients of 1 core, and one of 8 for shard 0. Each run began from a copy of the same freshly set-up disks.
Links are narrow, and **these machines were shared and slower than last time**: see what their hosts withheld, below. So the steady
figures cannot be compared with the first runs'. Clocks were up to 87 ms apart, and the runs were merged with 110 ms.

| run | loss | checked | violations | sessions lost | worst second, ms | at the three faults | longest gap | steady p99 | read p99 | `held.max_ms` | hit ratio |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | | 41.6 M | 0 | **1** | 841 | 841, 594, 431 | 260 | 387 | **30,316** | 5,873 | 0.969 |
| 2 | | 41.6 M | 0 | 0 | 500 | 389, 420, 373 | 241 | 164 | 13 | 5,108 | 0.985 |
| 3 | | 41.6 M | 0 | 0 | 456 | 456, 367, 385 | 230 | 160 | 632 | 5,897 | 0.982 |
| 4 | 1% | 41.7 M | 0 | 0 | 1,722, the first | 419, 367, 471 | 98 | 462 | 4,213 | 4,973 | 0.977 |

These are all the runs, but for one before them in which we failed to give the drivers their start, so that nothing was played. Each had three
elections. In run 2 there was also a handover at 51 s, ours, to make the next victim master, and the cut came over a second late. The replica
that lost power was back within 5 to 8 s of being started.

What the master's machine sent, in MiB/s. The later periods include replicas catching up. The warm-up took a third of the bytes that it did.

| run | warm-up | 0-14 s | 17-34 s | 37-54 s | 57-75 s | busiest second |
|---|---|---|---|---|---|---|
| 1 | 71 | 43 | 42 | 38 | 40 | 115 |
| 2 | 75 | 37 | 38 | 48 | 38 | 197 |
| 3 | 75 | 39 | 38 | 57 | 39 | 146 |
| 4 | 74 | 41 | 38 | 58 | 41 | 152 |

Percent of each machine's cores over the timed part, kernel and tunnels included, and in brackets what its host withheld besides.
The master's process took 1.2 to 1.8 cores and at most 2.5 GiB; the median proxy's a third of a core, and none over 360 MiB.

| run | r0 to r4 | proxies | clients: least, median, most |
|---|---|---|---|
| 1 | 17 16 18 11 15 (0 to 19) | 24 25 23 24 25 24 19 28 (0 to 35) | 19, 45, 60 (0 to 42) |
| 2 | 16 16 15 21 9 (0 to 2) | 24 22 24 24 24 24 20 24 (1 to 36) | 22, 43, 59 (0 to 40) |
| 3 | 15 16 18 18 10 (0 to 3) | 23 23 23 25 25 24 18 23 (0 to 33) | 20, 44, 59 (0 to 36) |
| 4 | 16 15 17 18 7 (0 to 4) | 24 23 24 26 25 24 20 24 (0 to 33) | 22, 45, 61 (0 to 41) |

### A cold start still made a storm

This is what we knew at the time. The guess in it [proved wrong](#why-clients-left-their-proxies).

The changes no longer wait for the caches, but the clients move. By a few seconds after the warm-up, proxies had taken 63,000, 18,000, 37,000 and 43,000 new
connections in runs 1 to 4, with no proxy at fault. Proxies send up to 88 MiB/s then, on machines that lost up to 3 of their 8 cores to their hosts.
Our guess is that pongs then take more than the 0.8 s that a client allows, and so it leaves a proxy that is only busy.

In run 1 one proxy ended up with 40 MB of reads waiting, and took 6 or 7 MiB/s from the master for over half a minute: that is the read p99. And one session
expired about 15 s into the warm-up; its 75 later reads failed. **We did not trace it.** From reading `session/contact.go`, and not from an experiment:
each move that does not help doubles a client's patience with the next proxy, to as much as 36 s, and nothing shortens it as the 12 s lease runs out. To bound
it by what is left of the lease is what we would try first. Nor have we ruled out the recent change by which
[a ping takes no KeepAlive with it](million.md#2-a-slow-master-was-sent-more-keepalives).

## The first runs

**No run had a violation or a lost session. At scale 1 the worst second met its target in only two runs of four.** The
misses came from filling cold caches, not from a failover. Scales 0.75 and 0.5 met it, in one run each.

### How they were made

At `0ab4d79`, with the defaults. Virtual machines on AMD EPYC: five replicas and eight proxies of 8 cores, 100 client
machines of 1 core, and one of 8 cores for the set-up, shard 0 and the merge. Traffic goes through tunnels that use the
machines' own cores, with packets of up to 60,000 bytes and round trips of about 1 ms. Links and processors differ
from machine to machine and from run to run. Each run had a fresh cell.

```
bastion-lab setup lab/workloads/tallowmere.yaml --scale X --cell PROXIES --out setup.part
bastion-lab shard lab/workloads/tallowmere.yaml --scale X --cell PROXIES --shard I --shards 101 \
    --board HOST0:7500 --start T --out shardI.part
bastion-lab merge setup.part shard*.part --clock-error 20ms
```

The master lost power at 15 s, was paused at 35 s and was cut off at 55 s, each for 10 s and within a second of its time.
`bastion handover` made r0 master before the set-up. It was also called 4 s before each fault, to be sure of the victim, but
that replica was always master already. Every run had three elections and no more. Loss was 1% each way on every link,
from before the sessions opened.

Every machine compared its clock with one reference by UDP each second. The drivers' spread, with half the round trip and
any change of wall time against monotonic time added, was at most 15 ms, except in run 5: 23 ms, so that was merged with 30 ms.

| run | scale | loss | checked | violations, lost, failed | worst second, ms | at the three faults | steady p99 | read p99 | `held.max_ms` | hit ratio | driver lag p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 1 | | 41.6 M | 0 | **14,630** | 1,890, 252, 323 | 4,775 | 2,760 | 5,284 | 0.985 | 2,613 |
| 2 | 1 | | 41.7 M | 0 | 424 | 274, 277, 424 | 25 | 3.3 | 6,304 | 0.987 | 1.2 |
| 3 | 1 | | 41.7 M | 0 | 687 | 301, 289, 687 | 38 | 3.1 | 6,056 | 0.987 | 1.0 |
| 4 | 1 | | 41.7 M | 0 | **14,171** | 1,711, 267, 326 | 5,901 | 3,339 | 6,147 | 0.983 | 3,223 |
| 5 | 1 | 1% | 41.8 M | 0 | 11,258 | 296, 300, 310 | 1,927 | 15 | 6,221 | 0.985 | 2.5 |
| 6 | 0.5 | | 20.9 M | 0 | 261 | 261, 240, 246 | 12 | 2.3 | 6,269 | 0.990 | 0.8 |
| 7 | 0.75 | | 31.3 M | 0 | 294 | 274, 276, 294 | 14 | 2.5 | 4,302 | 0.989 | 0.9 |
| 8 | 0.75 | 1% | 31.4 M | 0 | 302 | 299, 302, 290 | 223 | 2.7 | 4,415 | 0.988 | 0.9 |

These are all the runs made. With loss an ordinary second's p99 is about 225 ms: about one retransmission timeout of TCP.

### Bytes and CPU

What the master's machine sent, in MiB/s, as its interface counted. From 16 to 25 s it had three followers;
the later periods include replicas catching up.

| run | warm-up | 0-15 s | 16-25 s | 25-35 s | 36-55 s | 56-75 s | busiest second |
|---|---|---|---|---|---|---|---|
| 1 | 202 | 72 | 42 | 49 | 126 | 68 | 455 |
| 2 | 224 | 44 | 33 | 46 | 124 | 53 | 388 |
| 3 | 222 | 51 | 37 | 49 | 49 | 78 | 369 |
| 4 | 194 | 83 | 39 | 47 | 84 | 45 | 383 |
| 5 | 205 | 77 | 32 | 63 | 59 | 50 | 389 |
| 6 | 77 | 32 | 22 | 25 | 22 | 23 | 420 |
| 7 | 142 | 32 | 39 | 37 | 51 | 32 | 503 |
| 8 | 156 | 32 | 39 | 37 | 49 | 34 | 458 |

Percent of each machine's cores over the timed part, kernel and tunnels included. At scale 1 the master took 30 to 39%
while in office, and no server's busiest second passed 59%.

| run | r0 to r4 | proxies | clients: least, median, most |
|---|---|---|---|
| 1 | 15 16 14 17 8 | 19 18 21 19 24 21 20 19 | 19, 25, 83 |
| 2 | 14 23 15 10 9 | 20 18 26 20 19 16 19 21 | 18, 26, 52 |
| 3 | 16 18 14 19 7 | 18 17 20 23 20 22 19 19 | 19, 26, 43 |
| 4 | 13 16 14 18 7 | 19 20 25 24 27 20 19 18 | 21, 28, 44 |
| 5 | 12 16 13 19 8 | 21 19 23 21 24 19 19 21 | 20, 26, 48 |
| 6 | 13 13 12 16 6 | 11 11 14 12 13 15 14 11 | 12, 16, 28 |
| 7 | 14 15 13 11 12 | 16 16 19 17 16 20 16 14 | 14, 22, 35 |
| 8 | 15 16 12 16 6 | 17 15 19 19 17 18 15 16 | 15, 22, 35 |

### The bottleneck: cold caches behind a slow link

In runs 1, 4 and 5 the worst second is the first, and the p99 then falls by about a second each second: a queue from the
warm-up is draining. Proxies keep no files, so the master sends every client its own copy, about 4 GiB in the warm-up.
Most proxies had their share within 10 s. But the master's connection to one or two carried only 20 to 45 MiB/s
(`ss -ti` in run 4: 3 MB always queued in the socket, a round trip of 63 ms against 1.4 ms to another proxy). Their clients'
changes wait behind those reads, and an eighth of the clients is more than enough to set a p99.

The delay then feeds itself. In run 1 the slow proxy received about 1,200 MiB in 40 s, and a fast one 480 MiB, although
clients spread evenly and (counted in run 4) few moved. The likely cause, from reading `Session.Read` and not from an experiment: a
miss does not join a read of the same name that is already in flight, so the slower the answers, the more copies are asked
for. The remedies, none built at this commit, are to join such reads, to let a proxy keep a version's bytes so that
they cross the link once, and to let the answers to changes pass those to reads.

### Also seen

- **A replica that is off for 10 s can need a whole snapshot.** In runs 1 to 4 r0 did, so the other two faults met a cell of four. It
  was back 65 to 75 s after it was restarted, and in run 4 not yet when the run ended. When the master that is sending a snapshot is cut off,
  the receiver waits 15 s for it, and refuses the new master's five times a second meanwhile.
- **A silent cacher held a write for up to 6.3 s**, a little over the lease plus 2 s. We did not trace why.
- **A wrong guess.** In run 1 shard 0 was on a 1-core machine (100 shards in all), and relaying the board took 83% of it. We
  moved it, and run 2 passed. Run 4 then failed just as run 1 had, so that was not the cause.
