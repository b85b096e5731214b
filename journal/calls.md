# Each call, through each interface

Only the Go client had been measured. Two gaps were known: a contended lock changed hands 400 times a second, and a queue in Python took 0.85 of kazoo's time.
[`call-bench`](../lab/cmd/call-bench/main.go) now times the rest, beside the peers' own clients.

## The table

Calls a second, for one caller/for 16. It is **one run, of half a second for each figure**, so a difference of a tenth means little. The machine was an idle virtual one of 32 cores,
and the code `fa4dfec0` with the first four changes below. Each system had five replicas and its defaults, and Bastion two proxies.

| | read | read-250k | write | write-250k | lock | one-lock | list | list-10k | tree-10k | watch | feed |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `go` | 1249/13197 | 458/3583 | 487/5145 | 189/899 | 294/2781 | 274/488 | 1272/11978 | 291/1562 | 43/232 | 430/3901 | 396/3552 |
| `etcd-go` | 726/7419 | 400/3521 | 555/4010 | 183/581 | 258/2035 | 287/141 | 826/7323 | 83/722 | 38/199 | 517/3859 | 500/3919 |
| `zk-go` | 2031/14130 | 772/7333 | 594/5381 | 201/420 | 201/2107 | 248/417 | 2437/18581 | 285/2825 |  | 598/4199 |  |
| `grpc` | 714/7768 | 267/2188 | 394/3785 | 148/517 | 171/1560 | 166/341 | 756/6886 | 84/345 | 16.4/57.0 | 277/2931 | 368/3534 |
| `json` | 784/7632 | 187/757 | 397/3775 | 116/265 | 171/1468 | 167/331 | 792/7056 | 33/72 | 3.9/9.5 | 241/1925 | 259/2549 |
| `etcd-json` | 592/6751 | 114/823 | 444/3835 | 87/464 | 197/1691 | 189/142 | 582/6274 | 19.8/183.7 | 10.4/97.1 | 365/3537 |  |
| `python` | 1081/4577 | 289/674 | 436/2969 | 176/393 | 239/1511 | 238/381 | 958/4148 | 91/122 | 8.2/7.1 | 289/1822 | 282/1495 |
| `asyncio` | 789/4123 | 248/791 | 423/3169 | 155/361 | 224/1725 | 240/339 |  |  | 7.2/6.0 | 274/1611 | 248/1422 |
| `kazoo` | 1756/3967 | 818/1646 | 638/2571 | 134/176 | 177/575 | 236/257 | 1774/3612 | 129/147 |  | 378/1098 |  |
| `cli` | 52/562 | 41/419 | 49/513 | 27/289 | 11.1/150.5 | 9.8/21.9 | 49/566 | 31/274 | 12.7/112.3 |  |  |
| `etcdctl` | 56/576 | 44/434 | 55/567 | 40/342 | 42/400 | 41/112 | 63/617 | 19.1/120.8 | 13.3/104.0 |  |  |

Cache hits: 5.2/72 million in Go, with a reading of the clock for each; 234,000/193,000 in Python; 234,000/241,000 in asyncio.
Imports of 10,000 files: 3.0/6.3. DNS: 4,626/34,899 for a group of one, and 3,359/16,436 for one of 50.

- `lock` takes and releases a lock of the caller's own. In `one-lock` all want the same. `tree-10k` reads 10,000 files, which for `cli` is `export`. `watch` and `feed` time a write until it is acknowledged and heard of.
- Go's callers have a connection each. Python's share one, in one process.
- Reads, listings and events are compared with what was written. Only the first of each caller's plain writes is read back, and of a command's lock it checks only that the job ran.
- ZooKeeper's reads are local, and may be out of date. `go`, `python` and `cli` may get a tree's pages from those that a proxy has kept for a second.
- The caller's own decoding is included, and in JSON a node of ours has twice the fields of etcd's. The commands' watches, `/v1/files` and TLS were not timed.

## Floors

A hop there and back between two idle processes took 0.22 ms, as the DNS query shows. A read has two, and took 0.8. A write took 2.05 ms, against 1.8 in etcd and 1.7 in ZooKeeper, which have no proxy.

**A contended lock is at its floor, which is one write.** The release and the next grant are one command, and P1 has it on a majority's disks before the next holder hears.
One caller wrote 487 and 593 times a second in two runs. The lock changed hands 470 times with 2 contenders, 488 with 16 and 552 with 1,900; with 16, etcd's did 141 times and ZooKeeper's 417.
So nothing in locks was changed. To go faster a grant would have to be acknowledged before it is durable.

## What changed

| change | measured by | before | after | what it costs |
|---|---|---|---|---|
| Python compiles a codec for each message, and makes two fewer calls on sockets | read; write; tree | 764/3,264; 411/2,457; 3.9 | 1,081/4,577; 436/2,969; 8.2 | about 2 ms at the first call; source that is put together from strings |
| JSON's checks and printer skip contents | write; read, of 250 KiB | 46/84; 147/323 | 116/265; 187/757 | |
| `import` commits up to 16 batches together | 10,000 files | 1.8/6.0 | 3.0/6.3 | One that fails may leave gaps, and not a prefix. Running it again still mends that. |
| DNS finds repeats without printing each record | a group of 50 | 2,580/14,128 | 3,359/16,436 | A group of one also gained a tenth, so part of this is noise. |
| Python decodes a frame in place | read of 250 KiB | 138/456 | 155/581 | |
| Large answers in JSON are printed by hand | listing; tree | 23/41; 2.9/4.8 | 33/77; 5.3/11.4 | a printer that a test must hold to the schema |
| gRPC uses generated encoders | listing; tree; read of 250 KiB | 49/125; 9.4/20; 138/479 | 53/169; 10.4/24; **119/397** | |

The first four rows are from the run above. The last three are medians of three alternating runs of `fa4dfec0` and of all the changes, with everything on **three cores of a busy machine**, where runs differ by up to a half.
Two more pairs were dropped, since other work had starved those cores. By themselves:

| work | before | after |
|---|---|---|
| Python encodes a write; decodes its reply, µs | 7.4; 6.6 | 2.4; 3.8 |
| Python takes a frame of 250 KiB, µs. Its checksum, the floor, is 50. | 690 to 1,470 | 68 |
| 1,000 nodes; a listing of 10,000, as JSON, ms | 8.2; 8.0 | 1.1; 0.9 |
| the same for gRPC; a file of 250 KiB, ms | 0.52; 0.98; 0.23 | 0.28; 0.36; 0.24 |

The gateway's figures matter four times over, because a principal has a quarter of a thread for large messages (P11). That limit stays, and is why 16 callers gain less than in etcd.

## The queue: the mark of 0.5 is missed

1,000 puts by 20 producers (`tests/bench_queue.py`), on the 32 cores. Medians of nine rounds, with the ratio to kazoo on ZooKeeper.

| each producer is a | before | after the first change |
|---|---|---|
| process | 0.20 s; 1.02 | 0.19 s; 1.01 |
| thread | 0.85 s; 1.09 | 0.72 s; 0.96 |

We had guessed that the client's CPU was the limit. For processes with cores to spare that is wrong. Each makes 50 puts in turn, and 16 callers in Go wait 3.1 ms for a write, which comes to 0.16 s.
The mark needs 2 ms for a put, so it is the log's round trip that stands in the way.

Threads seem bound by passing the interpreter's lock between cores. A put gave that up ten times and now does eight, and the time fell about in proportion. Four would need the caller's thread to send,
and so to change the session, which [the client's design](python.md) rules out.

## Not kept, and not mended

- Reading the socket only when `select` says so would save one more. But the test of C6 pauses the driver just before that read, and would have become weaker.
- Remembering the last long number while decoding, since a node's revisions are often alike, gained a fifth in one run and nothing in the next.
- `bastion lock` takes 90 ms to `etcdctl`'s 24, and holds the lock for 45 to its 9. It starts the program four times, to guard the job, and moves that to a cgroup.
- `Acquire` at a gateway asks the master a second time, because the first reply may be an earlier call's. That is about an eighth of a lock and release.

## The table again, for 0.8

Every interface once more, in one run of 0.3 s for each figure on three busy cores, after [the changes to uncached reads](uncached-reads.md). Calls a second for one caller, where we were furthest behind a peer:

| | Bastion | the peer | what is left |
|---|---|---|---|
| a tree of 10,000, by gRPC; in JSON | 15; 7 | etcd's Go client 45; its gateway 15 | By a profile of gRPC, about equal parts are the master's walk, the gateway's decoding and encoding, and the caller's decoding. A gateway's scans are not shared. |
| `bastion lock` | 26 | 43 | [Two more starts of the program.](lock-start.md) |
| a small read in Go | 1,628 | ZooKeeper 3,702; etcd 1,246 | ZooKeeper's may be stale. |
| a write of 250 KiB in Go | 57 | etcd 168 | Not traced. It was level on the idle machine above, and gRPC made 93 in this run, so we suspect the shared disk. |

Listings of 10,000 are no longer among them: 164 by gRPC against 83 for etcd's Go client, and 78 in JSON against 26.
