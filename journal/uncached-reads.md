# Reads that bypass the cache

## The problem

All of a ZooKeeper program's reads are of this kind, and nobody had measured ours. The mark for `peak --reads` is twice etcd's linearizable reads.

**All figures here are from three cores of a virtual machine (AMD EPYC) at a load average of 60 to 140,** with five replicas, two proxies and the driver on those cores.
The same run differed by up to three times from one minute to the next, so only CPU for each read, and large differences, count. No search was run on 32 cores for this page.

## The measurement

- A workload's `fetch` is each system's linearizable read. For ZooKeeper that is a `sync` and a read, since a plain read may be stale and the checker would have to allow it.
- 100 writes a second go to the same skewed keys. With none, any answer would be right, and a replica that never asked its leader would pass.
- `--hold` goes on from the result of the short search, and only downwards. To search in long trials from the start would take ten of them.

| one run of 6 s each | offered a second | p99, ms | core-seconds: servers; driver |
|---|---|---|---|
| etcd | 4,000 | 263 | 8.8; 4.2 |
| | 12,000 | 3,190 | 8.8; 4.2 in the timed part, and far behind |
| Bastion | 4,000 | 17 | 8.5; 2.9 |
| | 12,000 | 118 | 8.4; 4.2 |
| | 20,000, six runs | 14 to 73 | 10.1; 5.4 |
| | 25,000 | over 200 | 10.0; 6.2 |

Short searches held 2,300 a second for etcd and 970 for ZooKeeper, whose five JVMs have no room on three cores. **That does not settle the mark:** both systems make larger batches when they have more to do,
and our servers took the same CPU for 4,000 as for 12,000.

## Where a read's time goes

| at 25,000 a second, by the profiles | µs for each read | of which in system calls |
|---|---|---|
| the driver, with the lab's checks | 38 | 14 |
| a proxy | 23 | 11 |
| the master | 18, of which 3.6 is the query and the rest is passes, polls and links | 5 |

A read needs a send and a receive at the client and at the proxy, which is those 25 µs, and the query. So the roofline is about 30 µs where we take 80 without the followers, or a million a second on 32 such cores against 400,000.
Outside the system calls the profiles are flat: allocation is 15% of the proxy's and 8% of the driver's, and the raw clock 5% of the driver's.

## What changed

**A proxy keeps an uncached answer once it recurs.** It used to keep only those that a client meant to cache, so a hot file that was only fetched crossed from the master each time, and a hot directory was walked each time.
Every read still goes to the master, which decides the version and the right. An answer is kept when the same version of its name has crossed before, by a table of 8,192 hashes.
The version is in the hash so that the read before a swap, whose version is about to go, is not kept. A scan's answers are kept only by collision.

**A gateway asks for a listing's first page packed,** and makes its entries with three allocations. Later pages stay plain, since only those can be of an earlier version.

| three alternating runs | before | after |
|---|---|---|
| 20,000 reads of 1 KiB a second: the master's making of answers, s in 6 | 0.28, 0.21, 0.23 | 0.07, 0.17, 0.10 |
| all of the master's | 3.2, 2.9, 3.4 | 2.9, 2.9, 2.9 |
| one proxy's | 1.6, 1.1, 1.6 | 1.6, 1.7, 1.7 |
| all the servers' | 10.2, 10.0, 10.2 | 10.1, 10.1, 10.1 |
| `call-bench`, one caller, a second: 250 KiB in Go | 383, 397, 314 | 346, 418, 1,204 |
| 250 KiB by gRPC | 121, 103, 154 | 157, 206, 358 |
| a listing of 10,000 in Go | 222, 126, 143 | 154, 194, 425 |
| by gRPC | 62, 46, 93 | 101, 105, 147 |
| in JSON | 31, 38, 63 | 48, 50, 69 |

The machine became quieter in the third pair. Only the last two rows have the second change, which was not timed alone.
**For small files on one machine it gains nothing in all:** it moves work from the master to the proxies, and takes the contents off the master's link. The gain in Go is within the noise.

It also brought out [a latent bug](bugs/plain-page-was-given-to-a-packed-read.md), which the tests of the relay and the gateway and 100 seeds of the simulator had all passed.

## Not built

| | why not |
|---|---|
| Uncached reads of one name share a question, as cached ones do (C11) | The master would then not see each session, and we expect one proxy's batch to have few reads of one name. |
| Followers answer, after asking the master how far to apply | The query is under a twentieth of a read's CPU, and shards already spread it. |
