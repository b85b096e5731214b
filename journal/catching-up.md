# Catching up at the size of a region

With three million names, a rolling restart under load cost the majority. A restart took 14 to 18 s, and the log kept 192 MiB, which is 6 s of a burst of 50,000 writes a second.
The snapshot that followed began again at each change of master.

Every figure here is from one run, on four cores of a busy 32-core machine, unless it says otherwise. Trust the bytes more than the milliseconds.
**None of the three marks was run at its own size:** `region-wipe`, `region-restarts`, and `ten-million-names` at scale 1.

## The log is kept by need

By arithmetic the burst makes 32 MB of log a second, and a replica with 32 GiB of disk and of memory can spare 4 GiB.

| option | | |
|---|---|---|
| Always keep two minutes | Every replica holds gigabytes for good, and each start reads them, at 1.5 to 1.9 s a GB. | not built |
| Read old entries from the disk | It spares the memory, but raft asks for entries synchronously, and the segments would need an index and a second reader. | not built |
| **Keep what some member lacks** | It costs nothing while all are well. The master lists the laggards in its heartbeats, so its successor has their entries too. | built |

The price is up to 3 GiB of memory and disk on every replica while one is away, which a dead one costs until it has fallen off the log.
A replica that restarts then must read it all. It now reads up to eight segments at once: 0.64 and 0.68 s for a GB.

Five replicas with 800 MB took 6,000 writes of 4 kB a second, so 10 s away was more than the old log kept. The master was killed, paused and cut off for 10 s each, and no snapshot was installed.
The killed one answered in 2.5 s and was current in 4.2. The cores were full, and after the third fault changes waited up to 2 s; we did not find out why.
That replica was wiped 10 s after its return, so we do not know that it had caught up.

## A snapshot outlives its master

A follower sends a snapshot of over 512 MiB, under the master's header. The receiver takes it as the present master's, if that has said that it has committed as far.
We chose that rule over "any committed snapshot will do" because it adds no step to the [model](../model/README.md), which we therefore did not change.
In 401 seeds the simulator had a follower send 155 snapshots, and 32 were taken under a later master.

To let every transfer go on would keep one that trickles from a master deposed for its narrow link. So one that has fallen 2 s behind 8 MiB a second gives way.
A transfer still starts again if its sender dies: no other replica has a view at that position.

In the run above a replica was wiped, and the master was killed within a second of the transfer's start. That transfer was installed after 6.9 s, and the replica was current after 13.2.
With six million names and 3 GB on three replicas, one started in about 5 s and a new one filled in 20. That run was stopped before its answers had been checked.

## The store

    go test ./internal/server/storage -run '^$' -bench Region -benchtime 1x -scale 0.8 -steady 60s

That is 7.4 million names and 4.8 GB, and then 52,000 writes a second to names chosen evenly. Each column adds to the one before.

| | before | position saved last, a pipeline, and a pause that shrinks | blocks of 16 KiB |
|---|---|---|---|
| tables that a read may meet, before and after the burst | 79, 61 | 81, 38 | 57, 24 |
| CPU in the burst, s; GB written | 52; 3.5 | 75; 6.7 | 88; 7.8 |
| the log's sync at p99, and the longest, ms | 4.7; 21 | 3.1; 16 | 3.5; 54 |
| most log that a start would replay, s | 2.3 | 2.2 | 1.7 |
| size afterwards, GB | 6.5 | 6.7 | 6.2 |
| a read, µs | 89 | 74 | 62 |
| a scan, s | 13.5 | 13.4 | 7.0 |
| a snapshot, sent and staged, s | 65 | 37 | 27 |

Every batch of a staged snapshot carried the position, whose key is the least. So every table overlapped the last, and all were rewritten.
Compactions went at 32 MB a second whatever their backlog. To clear it costs the CPU in the second row.
In these runs the pause halved for each 8 flushes that waited. We shipped 12, to spend less, and no pause while a snapshot is written; the table was not run again.
With 6,000 writes of 4 kB a second on three replicas, the servers took 155 s of CPU before and 143 after, and the p99 was 38 ms before and 49 after.

| five million names, 2.9 GB | before | after |
|---|---|---|
| `restore`, which now loads on all cores and writes as a snapshot does | 46 s | 24 s |
| the first start after it | 8.2 s | 3.1 s |
| `backup`, which now checks the records as they arrive | 23 s | 18 s |

A restore still encodes every node on one core.

## What we left out

**Pacing the entries** for a follower that is far behind, at 200 MB a second (`eef5644f`, removed). In the two seconds after each of six returns from a pause,
the worse p99 was 38, 44, 19, 39, 50 and 33 ms with it, and 45, 29, 19, 22, 32 and 40 without. Other seconds had 5 to 47. It may yet matter on a real network.

**Taking entries while the store loads** was not built. A replica cannot know that its disk is undamaged until it has read it all, so P7 lets it neither vote nor acknowledge before then.
It could only store the entries, and once it has loaded they arrive while it applies them anyway. What made a slow start costly was that the log moved on, and now the log waits.
