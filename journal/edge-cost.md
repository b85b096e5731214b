# What frames cost the proxies and the Go client

`region` at scale 0.25 takes about 26 of one machine's 32 cores, so its threads wait ([region-on-one-machine](region-on-one-machine.md)).
Its mark for the steady p99 needs about 16. We counted every core, and mended what we could without changing a rule.

**In short.** Waits fell, and **the cores did not**. The marks for the steady p99 and for fan-out are still missed.

## Where the cores go

One profile of 3 s with the kernel in it, at `7154b58d`, with fewer files. Other work took five cores. Each second has 125,000 KeepAlives and as many renewals.

| cores | drivers | proxies |
|---|---|---|
| sending KeepAlives; sending renewals | 2.3, of which the kernel has 1.6 | 2.5, of which it has about 2.0 |
| reading and decoding frames, and acting on them | 3.5 | about 3.0 |
| other writes; in drivers, the rest of each call too | 1.1 | 1.7 |
| Go's scheduler, with its system calls | 1.4 | 0.4 |
| fresh pages; collection | 0.3 | 0.4 |
| the lab: hits and their sums; looking at leases | 2.3; 0.5 | |
| all, with the rest | 12.4 | 8.4 |

No function has over 8%. Outside the kernel most of the time is waits for memory, as a frame passes through some thirty objects that were last used two seconds before.

## The floor

One thread in C played both ends of 1,500 loopback connections for each variant, interleaved, on a busy machine. It wakes nobody, and its sockets are warmer than a fleet's.

| median µs | KeepAlive: send; poll and read | renewal: the same | both |
|---|---|---|---|
| `write` and `read` | 9.5; 2.8 | 14.4; 3.1 | 29.7 |
| `sendto` and `recvfrom`, which is kept | 8.9; 2.3 | 13.7; 2.6 | 27.4 |
| and Reno, with edge-triggered polling | 8.8; 2.1 | 13.4; 2.5 | 26.9 |
| UDP | 6.9; 1.2 | 7.9; 2.6 | 18.5 |

So 350,000 frames take the kernel at least 4.8 cores. In the run they took about 8.

## What changed

| | who gains | by itself |
|---|---|---|
| All of a connection's memory is prefetched at once, and a proxy keeps a client's first calls and interests inside its record | proxies, and processes with many sessions | a driver 0.63 to 0.59 cores; a proxy 0.52 to 0.51 and 0.49\* |
| `Client.Lease` takes no step while the session is safe | every client | not measured alone |
| The lab prefetches for batches of hits and leases, and gathers its news of grants for 10 ms | only the lab | a driver 0.59 to 0.57 cores, for the hits\* |
| The poller writes to the master first, leaves over 16 writes to others, and gets help from 33 sockets on. A fan-out has 768 invalidations out, not 384 | calls through a busy proxy | probably most of `fanout`'s gain below |
| A turn lasts 62 µs for each proxy, from 0.5 to 2.5 ms | the master | by arithmetic, 80 proxies take 32,000 turns a second, not 160,000. Each of their calls waits 1 ms longer |
| Once its window has filled, a proxy spaces its batches over the round trip | calls to a distant or busy master | in a scripted test with a round trip of 20 ms, the longest wait at the proxy fell from 18 ms to 5.5 or less |

\* One run at scale 0.015, in which prefetching was switched every 330 ms. The first figure for a driver includes the lab's prefetching of its own records.

**One run each** on an idle machine of 32 cores, cut to 12 or 19 s. Before is `c5abd477`. After is `bd117fc5`, which has that day's other work too.

| | before | after |
|---|---|---|
| `region` at 0.25 with fewer files: steady p99; worst second; write p50, ms | 277; 415; 39 | 90; 165; 15 |
| its cores: drivers; proxies | 12.5; 8.5 | 12.1; 8.4 |
| their switches of thread, each second | 90,000 | 144,000 |
| seconds for which the host withheld its processors | 31 | 1 |
| `tallowmere`, cores: drivers; proxies | 6.6; 3.3 | 6.1; 3.0 |
| `fanout`, ms: acknowledged; last watcher | 198 to 217; 302 to 329 | 189 to 198; 283 to 288 |
| its read p99 in the three seconds with frozen cachers | 283, 518, 296 | 94, 110, 122 |
| its CPU, s: servers; drivers | 59; 49 | 68; 53 |

We expected five cores less. We believe that what is saved goes into smaller batches and more wakings, each of which is an interrupt between virtual processors.
The host's part in `region`'s first run is unknown.

In `tallowmere` the second of the kill had a p99 of 85 ms, and no change completed for 78. So little is left to gain in resending: the rest is the election.
Of its servers' 33 GiB, the seven proxies have 1.9.

## What gained too little

One run at scale 0.015 with one proxy, which changed its ways every 330 ms. Two like settings have differed by 4%, so none of these was kept.

| median cores | proxy | the workers' driver |
|---|---|---|
| as it is | 0.54 | 0.63 |
| turns of 1 ms, not 0.5 | 0.52 | 0.62 |
| KeepAlives go to the master every 30 ms, not 10 | 0.51 | 0.60 |
| the poller never goes idle | 0.55 | 0.63 |
| it writes renewals itself | 0.53 | 0.63 |

## Fan-out

Nobody may read the new value until every cache has dropped the old. So a cacher needs three frames, where etcd's watcher needs one. To push the value saves none: the acknowledgement already carries the next read.
A publish to 30,000 takes about 4 core-seconds in proxies and drivers, with the reads that miss meanwhile. That is 150 ms on 28 cores, against a mark of about 115.
They used about 16 cores, beside other work. We did not find why the idle machine is no quicker.

Beside other work that took ten cores or more, one run each: a window of 1,536 or none, six writers, and help for the poller from 48 sockets gave a last watcher of 259 to 372 ms, against 313 to 317.
Those with six writers also raised other writes' p99 from about 50 ms to 90. A repeat of the first setting gave 393 to 715.

## Not built

- **Renewals that the proxy asks for unprompted,** with a real KeepAlive every 4 s, would save about 2.4 cores by the profile. But a dead client would hold up writes for 2 s longer after its death.
  And either its session would outlast it by 14 s, or a living one could stall for only 8 s, not 10. That is too much for a tenth of the CPU.
- **KeepAlives by UDP** would save about a core, for a second transport to secure.
- **One poller for a process's clients** would call the application's own kind of connection, which may block.
- **Brief leave to cache** during a long invalidation: the master promises not to propose the change before some time, and caches serve until then. It would end the 130,000 misses a second beside a frozen cacher.
  It would also delay that write, and the healthy publishes alone would still miss the mark for reads.
