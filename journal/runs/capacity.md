# Capacity: the runs behind the sizes

These are from before cell version 4, each at the commit that it names. [The manual](../../docs/deploying.md#what-to-provide) has the advice that follows from them.

What a fleet needs, from what we have measured, on virtual machines whose speed varied by up to a factor of two.
**One cell has carried a million sessions through the loss of its master and of a proxy, and lost none, with a worst second of 1.2 s. That is [one run](#where-it-ends),
and it had little to spare**: from a cold start, reads were up to a minute behind. [performance.md](../../docs/performance.md) has the main job.

## What to provide

For traffic like Tallowmere's: a dozen cached names for each session, and 5,000 writes a second in all.

| | 90,000 sessions | 500,000 | 1,000,000 | from |
|---|---|---|---|---|
| proxies, with one or more to spare | 7 | 32 | 64 | a process has 20,000 descriptors here; plan on 16,000 clients |
| a proxy | 1 core, 512 MiB | the same | the same | 0.2 to 0.6 cores when steady, and 1 from cold; about 250 MiB. In TLS it took up to 600 MiB, so give it 1 GiB. |
| a proxy's link | | | 100,000 packets a second | in and out together: 35,000 when steady, and 70,000 after a popular write. Two that could do little more were swamped. |
| a replica | 4 cores, 4 GiB | 8 cores, 6 GiB | 8 cores, 8 GiB | at 90,000 it takes [1.2 to 1.4 GiB](#where-a-replicas-memory-goes); at a million a master took 2.2 to 2.6 cores when steady, 3.1 from cold, and 4.3 GiB; a replica that was catching up, 5.2 GiB |
| the master's link | 1 Gbit/s | 2 Gbit/s | 4 Gbit/s | it sent 26 and 47 MiB/s when steady, and 180 and 330 in the busiest second from cold |
| a replica's disk | six times the files: 13 GB | 24 GB | 48 GB | the [cap](../../docs/limits.md#the-cells-cap) is a quarter of it, and an alert fires at 80% of that; the larger sizes are reckoned from the [weights of sessions](../../docs/limits.md#session-memory); it should sync in a millisecond |
| time to fill empty caches | 12 s | 70 s | 90 s | at a million, 130,000 to 150,000 cache entries a second. The 500,000 is from before [an entry became cheaper](../fill.md). |

The million is from [three runs on separate machines](../million.md#on-separate-machines), each session on its own connection, with 60 proxies: at `a897260`, at `16d338f` with the change that became `ee4ce60`, and at `d048c27`.
There a write to a name that over 262,144 sessions cache waits for a round of KeepAlives, 2 s, and we believe that one helped to stall the master for long enough to depose it.
Such a write now [begins in parts](../muster.md): in a benchmark with a million cachers, the master's longest step fell from 125 ms to 15. Those runs are from before that, so still consider a longer `--election-timeout`.

A session with a dozen interests takes about 630 bytes at each replica. A million sessions' KeepAlives took 0.67 of the master's cores.

## Where a replica's memory goes

An idle replica takes under 100 MiB. One with 30,000 busy sessions and 35 MB of files takes about 600 MiB, and one under the main job 1.2 to 1.4 GiB:

| | under the main job, MiB | what it follows |
|---|---:|---|
| files' names and metadata | 180 | their number: about 300 bytes each, with contents of up to 256 bytes |
| sessions | 80; 120 at the master | their number |
| the log | 210 | the size of the state, from 64 to 192 MiB; twice or three times that with several hundred thousand sessions |
| recent contents | 32 | `--contents-cache` |
| garbage | 420 | what ten seconds of work make. It is at least a quarter of the rows above, and at most one and a half times them; past 416 MiB, two thirds of them, up to 1 GiB. `GOGC` overrides it. |
| the storage engine's buffers | 110 | the writes, up to about this |
| the program, and the runtime's overhead | 230 | the rest |

A server's [budgets for calls in progress](../../internal/budget/README.md#a-servers-memory) follow its memory. A proxy with 1 GiB has room for about 1,000 HTTP or gRPC connections, and one with 4 GiB for four times as many.

Give a replica more than it takes. The kernel's page cache serves the contents that are not in memory, a replica that receives a snapshot holds two states for a while,
and the cell's [cap](../../docs/limits.md#the-cells-cap) on files is an eighth of the memory. After a burst, memory goes back to the system over some minutes.

The log is what a replica catches up from. Under the main job it covers 18 s, and a restart takes 3 to 5 s. A replica that is away for longer is sent a snapshot.
The figures on this page for 270,000 sessions or more were measured when a replica kept 224 MiB more of contents, and less of the log. [The journal](../memory.md) has the runs.

## Failover and the master, against the size of the fleet

**These figures are [from shared connections](../../lab/README.md#a-million-sessions-on-one-machine)**: five real replicas, 15,000 sessions to a link, and 5,000 checked
writes a second while the master is killed. They are one run of `bastion-lab fleet --svg fleet.svg` at `46ed5e7`, on 16 cores of a busy Xeon.

![The gap, and the master's CPU, memory and outgoing bytes, from 10,000 sessions to a million](fleet.svg)

| sessions | 10,000 | 90,000 | 270,000 | 1,000,000 | target at a million |
|---|---:|---:|---:|---:|---|
| gap, ms | 213 | 216 | 224 | 241 | twice that at 10,000 |
| worst second's p99, ms | 210 | 213 | 224 | 262 | |
| steady p99, ms | 9.9 | 14 | 10 | 46 | |
| master's cores: KeepAlives alone | 0.09 | 0.12 | 0.19 | 0.40 | 1 |
| master's cores: with the writes | 0.80 | 0.94 | 1.0 | 1.4 | |
| live heap, MiB | 544 | 505 | 711 | 1,114 | |
| resident, MiB | 993 | 1,757 | 2,046 | 2,423 | |
| live heap for each session, bytes | 1,355 | 722 | 690 | 629 | 1,024 |
| sent to proxies, MB/s | 0.16 | 1.3 | 3.8 | 14 | |
| the same, in the second after a failover | 0.22 | 2.1 | 7.4 | 42 | |
| cache entries filled a second, as sessions open | 132,000 | 310,000 | 447,000 | 417,000 | |

No size had a violation, a lost session, a lapsed cache or an unprovoked election. Resident memory grows by more than the heap does, **1.5 KiB a session**
over the smallest fleet: a busy replica lets [garbage](#where-a-replicas-memory-goes) gather. It allowed more in that run, so the smaller fleets now take less than the table says.

## Where it ends

| | target | reached |
|---|---|---|
| three times Tallowmere on one 32-core machine | no loss; a worst second of 1 s; a steady p99 of 50 ms | **2.3 s and 1.6 s, with reads 115 s behind.** Nothing was lost in the last try; the two before it lost sessions. Clients and servers together need more than the 32 cores. At scale 1.25: 269 and 27 ms. [The tries](../triple.md). |
| a million sessions on separate machines | no loss; a worst second of 2 s | **Met in the last run**: no violation or lost session, and 1.2 s (0.8 s at the master's loss). The two before it lost nothing either, but one had **2.4 s**, after a popular write, and the other **a needless election**, whose likely cause was [mended only afterwards](../muster.md). In all three, caches filled 25 to 30 s late, and **the median read was 22 to 30 s behind**. [The runs](../million.md#on-separate-machines). |
| the gap at a million, over that at 10,000 | 2 | 1.13 (241 and 213 ms), [on shared connections](#failover-and-the-master-against-the-size-of-the-fleet) |
| peak writes of 1 KiB | three times the better peer's | 140,738 a second with a p99 of 57 ms, at `c15d743`: 3.08 times ZooKeeper's 45,648 and 4.8 times etcd's 29,517, [in one search each](comparison/comparison.md) on a 32-core EPYC. Trials last 6 s. On 16 cores of a busy Xeon, 130,000 passed [two trials of five](../peak.md). |
| twice the peak | 80% completed; the rest refused quickly | A cell held to 3 cores, which completes 72,000 to 86,000 a second at most, was offered 140,000 to 160,000: it completed 76,000 to 86,000, refused the rest in 0.9 ms or less (p99 31 to 67), and lost no session. [Three runs](../overload.md#twice-the-peak-really-offered); not tried at full size. |
| the p99 of the rest, beside one rude client | under twice | [Two short runs](../overload.md#neighbours-again) at `d048c27`: **2.05** and 1.6 (a flood); 1.1 and 1.15 (256 KiB files); 1.7 and 1.9 (rewrites a file that 30,000 watch). On a busy machine the worst were **2.85**, 1.4 and **3.25**. |
| leaving a hung proxy | 2 s | 0.3 s for a client that makes a call; **3.2 s** for an idle one, or 1.9 s `WithIdlePing` ([proxies](../../docs/deploying.md#proxies)) |

```sh parse
bin/bastion-lab run lab/workloads/tallowmere.yaml --scale 3
bin/bastion-lab fleet
bin/bastion-lab peak
bin/bastion-lab overload --server-cores 3 --trial 10s --peak 70000
bin/bastion-lab neighbours --trial 8s
```

## Ten million, on paper

One goroutine at the master does all that follows, so it is that which breaks. At a million, on separate machines, it is already 81% busy, and 96% while caches fill. In order:

1. **A popular name.** An invalidation costs the loop 0.3 to 0.5 s for each million cachers. That is [spread over ticks](../muster.md), but for steps of about 5 ms a million; ten million would take 3 s to register.
   Proxies that remember who read what could be sent the name alone.
2. **Filling caches.** 110 million entries is 14 minutes at the 130,000 a second that we saw beside a million's other traffic, and nearly five were the loop to do nothing else. The mend is to share
   the loop's work among shards of sessions. Beyond that a proxy would have to hold interest for its clients, and so a lease of its own.
3. **KeepAlives.** Five million a second, at 0.3 µs in the loop, is one and a half loops. Leases belong to one session each, and can be sharded
   likewise. Longer leases would make them rarer, and let a dead client hold up a write for longer.
4. **Memory and restarts.** Sessions would take 7 GB at each replica, and 110 million interests would have to be loaded at each start.
   At a million a restarted replica took 48 to 86 s to catch up, most of it for a snapshot that the longer log should now spare it.

Most of those mends add a second thread of control to the master, or trust to the proxies. Ten cells of a million would need neither.
