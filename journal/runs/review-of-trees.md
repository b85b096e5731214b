# An independent review of trees

## P10 when every link is 200 ms late: better, but not mended

`torture --seed 101 --duration 45s --trials slow_links` had waits of 5.7, 5.9, 8.8 and 11.6 s. Those that we saw were of probes that dial with a lease of 3 s, and they are about multiples of that.
The first lease counts from before the connection, and an Open took up to 2.5 s. So Dial returned a session that lapsed before its first renewal, its read failed, and the probe dialled again.
We found no writer waiting for a subscriber. The run without feeds was a single one, and a run with them passed too.

| with | runs that broke P10 | longest waits, s |
|---|---|---|
| nothing | 1 of 2, and 4 of 4 before | 4.8, 5.7; 8.1 to 11.6 |
| a first lease that is too short is dropped, and it counts from the first connection | 6 of 9 | 4.0 to 7.0 |
| and a proxy spaces its batches by a round trip that is steadily slow | 2 of 3 | 4.5 to 6.1 |
| and no move before the first renewal is due, and an entry each 100 ms while commits are slow | 1 of 3, in which the master lost its term for a reason that was not found | 4.0, 4.5, 7.4 |
| **as landed**: all that, but counting from before the connection | 3 of 6 | 4.0, 4.2, 4.8, 5.1, 5.1, 5.2 |

Most ran two or three at once on three cores of a busy machine. Eight more runs met a load that took the whole machine. Six of those failed, three before any fault.

What remains is a new client with a lease of 3 s. One that logs in through a follower needs up to 2.6 s for that, 0.6 to 1 s for a renewal, and 1.2 to 1.9 s for its call.
To count from the first connection would spare most of them the renewal, and seems safe, since no Open leaves sooner. But the simulator's check of L2 counts from the
making of the session, so that was taken out again. It needs that check replaced, and the replacement reviewed. The cost of the two spacings in a large cell was not measured.

## What broke

- A parked watch with no interest heard late of a sequential file. A ZooKeeper write skips the invalidation likewise. The master now wakes both, and `cache.pml` has its assertion back, with a control.
- A barrier could not tell a party that was restarted within its lease from another. Parties now have names.
- A barrier's gate, imported from a cell with higher revisions, let everyone pass.
- An export left out unreadable nodes in silence. A page now counts them, and the export fails after printing the rest.
- Torture reported a false breach of P14 when a session's end deleted files in two rooms.

## What held

By a test: a reading just after a right is withdrawn lacks the node, whatever pages a proxy has kept. The gateway's tests of feeds take 4 and 7 s under the race detector.
By reading the code and its tests: interests in flight or in the same entry, shared reads, the add's limits and repeats, times and writers, the queue and the semaphore, `Master.Sent`, cancelling `aio.Lock`, and imports with CRLF or a BOM.
Times through an upgrade or a restore were not tried, nor a barrier under torture.

## Speed

**The queue's mark is still missed.** A quarter of a put's profile was encoding it four times. It is now encoded once, which took the median from 1.09 to 1.02 ms of CPU, within the noise.
On three cores the ratio to kazoo was 0.85 (0.55 to 1.09) for processes and 0.88 (0.76 to 1.20) for threads. The rest is spread over two steps of the driver's thread for each call.

A hundred readings of a million names look bound by CPU alone. Twelve at once took 42.6 s on three cores, and kept them 93% busy: 82 s in the clients and 37 s in the servers.
So a hundred need about 680 s of the clients' CPU. A hundred readings of 100,000 names finished, with 26 s and 18 s.
