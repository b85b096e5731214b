# A million sessions, on shared connections

**Every figure here is from shared connections**: five real replicas, and 67 links of about 15,000 sessions each, as
[docs/lab.md](../docs/lab.md#a-million-sessions-on-one-machine) describes. The command is `bastion-lab fleet --sessions 1000000`,
on 16 cores of a virtual machine (Intel Xeon) that was busy with other work, and not equally so. Other changes to the servers landed
between runs. So sizes in bytes can be compared from run to run, and times only roughly.

| run | gap, ms | worst second, ms | steady p99, ms | needless elections: opening, timed | sessions lost | heap, bytes a session | KeepAlives alone, cores |
|---|---|---|---|---|---|---|---|
| 1. as it was | 1,977 | 3,580 | 2,058 | 32, 2 | 0 | 906 | 0.85 |
| 2. after 1 to 3 below | 1,090 | 6,478 | 5,124 | 0, 2 | 244,981 | 667 | 1.02 |
| 3. after 4 | 253 | 302 | 48 | 0, 0 | 0 | 667 | 0.92 |
| 4. the same, busier | 287 | 5,649 | 4,200 | 0, 0 | 58,339 | 671 | 0.81 |
| 5. after 5 | 266 | 316 | 162 | 2, 0 | 0 | 671 | 0.96 |
| 6. the same | 256 | 398 | 192 | 0, 0 | 0 | 668 | 1.14 |
| 7. the same; see "The measure" | 287 | 444 | 187 | 0, 0 | 0 | 665 | 0.78 |
| 7, with 10,000 sessions | 223 | 230 | 10 | 0, 0 | 0 | 657 | 0.16 |

No run had a violation. "Lost" is strict: it counts a session that went 12 s without a renewal, and so would have been in jeopardy.

## 1. Each new master was deposed by its own welcome

From about 800,000 sessions one election led to the next, about one a second. The proxies hand a new master every KeepAlive that is
unanswered, and those shared a queue with the other replicas' messages, which the loop emptied before it did anything else. It also made
two tables with a row for each session, some 100 MB, in one piece. We took these to be what kept it from its heartbeats.

KeepAlives and acknowledgements now have a queue and a turn of their own, and the tables grow by pages. That opened a hole. A master
knew that it was behind by the gap between its ticks (L5), and now it ticks on while KeepAlives wait. So the wait in the queue counts too.

## 2. The garbage collector followed 24 pointers for each session

Marking was 29% of the master's CPU while sessions opened, and over half of a follower's in a window with a collection. An interest and
its topic now refer to each other by slot: 16 bytes and 4, where they were 24 and 8. A session is also searched by that number, with no name
to fetch. The order of its interests now differs from replica to replica, so an audit sums their hashes.

Loading a session was quadratic, for its records come in order of name and it was kept in order of hash. Slots are given out as names
are first met, so loading now mostly appends. We did not time that, and it is still quadratic for names that others brought in
a different order.

## 3. A new master offers every cacher to every proxy

It does not know where anybody is until their next KeepAlive. In the second after a failover it sends 40 MB, against 15 MB otherwise. The
excess goes with cachers times proxies: it was 0.9 MB at 90,000 sessions, and 3.5 at 270,000. By arithmetic, one write to a file that half a million
cache would add 270 MB. Such a round is no longer broadcast: its cachers hear with their next renewals, so that name waits up to 2 s.

**The square is still there** for the many small rounds, and at ten million it would be 2.5 GB. The mend is for proxies to tell the
followers too where each session is. We did not build it: a follower may hear of a session before it has applied it, or restart
and forget, and 40 MB did not pay for that.

## 4. Operators' addresses came at the worst moment

Proxies tell a new master where each client connects from, which only operators ask. At first that was 390,000 a second, by
arithmetic: nearly as many as the KeepAlives. It is now a quarter of that. One more map stopped holding pointers at the same time.

## 5. A fixed turn was too short: our own mistake

Runs 2 and 4 renewed only half the sessions that asked. The turn for KeepAlives was 4 ms. Our guess is that on a machine short of cores the
rest of the loop, which writes to 67 sockets, takes many times that, so that they got a small share just when they needed most. It is now
25 ms. The three runs since were clean, but none was shown to be as starved as those two, so **the guess is not confirmed**.

## The measure

- The first try found that a session costs -12 bytes. The log in memory swings by more than 100 MB, and is now taken out.
- Resident memory against an empty cell's also came out negative. It is now against the smallest fleet's: 779 bytes a session in run 7.
- A third of "KeepAlives alone" in run 2 was the store, compacting twelve million new interests. From run 7 the lab waits for that.

## What is next to break

The master's one loop is 70 to 85% busy at a million. In run 3 it spent, of each second, 210 ms on KeepAlives and acknowledgements, as much
writing to sockets, 140 ms on the log and 140 ms on calls. That is why the steady p99 is many times that of a small fleet. Proxies send
KeepAlives every 10 ms, so 6,700 small batches a second each get their own write; fewer and larger is the thing to try.
A round is still begun in one step, however many cache the name: the longest turn of calls in run 3 took 74 ms.
