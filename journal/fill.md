# Filling caches

## The problem

A first read is decided, its interest goes through the log, and it is decided again and answered. The master's one loop did
[60,000 to 100,000 a second](million.md#4-one-loop-fills-every-cache) on separate machines, and a million sessions need 183,000.
We aimed at a third of the loop's time for each. **We got to 43%**, and to 39% of the cell's CPU.

All figures are from 16 cores of a virtual machine (Intel Xeon) that was very busy with other work, so before and after were run
alternately, or at once. Before is `ffda4ee`, and after is `4283370`.

`bastion-lab fleet --sessions 1000000`, on shared connections, with the replicas' own profiles of 6 s while sessions open. The CPU is all
that a process used, divided by the entries filled, so it includes KeepAlives and the opening of a session for each twelve.

| 3 runs each: median (range) | before | after |
|---|---|---|
| the master's loop, µs an entry | 3.7 (3.1 to 4.2) | 1.6 (1.4 to 1.7) |
| the master in all | 9.1 (8.1 to 9.8) | 3.9 (3.3 to 4.2) |
| a follower in all | 5.0 (4.4 to 5.9) | 1.9 (1.4 to 1.9) |
| of that, its store | 3.0 (2.7 to 3.1) | 0.5 (0.5 to 0.6) |
| entries filled in the 6 s, millions | 1.2 (0.7 to 1.4) | 2.4 (2.3 to 3.4) |

All twelve million took 85 s before, in one run, and 29 s after, in each of two. On separate machines, beside the writes, it came to [130,000 a second](million.md#4-one-loop-fills-every-cache).

## 1. The store cost more than the loop

We had looked only at the loop. On a follower, saving interests took twice as long as applying them: a sort, a skip list, a flush and
compactions, for records of 40 bytes in no order. We weighed, on paper:

| | why not |
|---|---|
| Only sort and encode them better | That was under half of it. The rest is Pebble's, for each key. |
| One record for each session | A cache fills over seconds, so the record is written a dozen times. And 65,536 names do not fit in one. |
| Save later, and so less often | An interest seldom changes twice, so there is nothing to merge. |
| A dense table in pages, where the last row fills each hole | No garbage, but each loss rewrites a page: a fleet that expires would write far more than it did to start. |
| **A register of gains and losses, in pages, swept when it is mostly garbage** | Chosen: `state/interestlog.go`. |

A record now holds 64 notes, keys only rise, and a session's end writes nothing for its interests. The price is a sweep, and a register
of up to about three times the live interests. Loading 3.2 million, gained in no order, took 1.8 s either way, Pebble's part left out.

It would have been simpler to make a page of each save, and to sweep by slot. But the simulator holds every replica's records to one digest,
and we would not weaken that. So pages go by count, and the sweep by session ID and name. Seeds 1 to 3,000 finished 1,414 sweeps, counting each replica's.

An older store is converted as it is loaded. An older release cannot load the new records, so a replica that has been upgraded cannot simply be put back.

## 2. One name was looked up a dozen times

Right, version, interest and contents each found the name again, in one of two maps, and all that twice. Topics now have the flat
index that tokens had, and a topic points to its node, so `state.Lookup` finds all in one visit. A name that nobody caches still goes to the tree's map.

## 3. A first read need not be looked at first

The first look can only find that the interest is missing, and the client knows that already. It now says `first`, and the read goes to the
log unexamined. Nothing rests on the hint, since every read is decided in full when it is answered. We give up a little: a first
read that is refused, or whose name is being changed, waits for one commit, and leaves an interest.

The hint hid a broken C1 from `cache_interest`'s only case, as we saw by reading: a first read now waits whatever that line says. So the script has a
second case, and the script and the simulator both catch that mutant.

`go test ./internal/core/master -run NONE -bench Fill -benchtime 6000000x` is the loop alone, without sockets or KeepAlives:

| three runs, side by side | ns an entry |
|---|---|
| before, which also decoded its own entries | 3,081, 3,120, 2,904 |
| after, without the hint | 2,018, 1,685, 1,775 |
| after | 1,539, 1,293, 1,294 |

## 4. Smaller things

These were not timed one by one.

- Warming a whole entry's thousand interests did not last until their answers: the profile showed the same misses again. It now goes 128 at a time, and again before the answers.
- A loop that has work waiting leaves encoding and writing for the proxies to another goroutine.
- The interests of an entry take two allocations in all, and a usual path is checked in one pass.
- An entry holds some 3,000 interests, where it held 950. By arithmetic, six entries in flight and 60 ms to commit would have allowed only 95,000 a second, however fast the loop.

## Wrong guesses, and what is left

- We had written that interests must be applied off the loop, in shards. Applying is now about a quarter of the loop's time for an entry, so that would gain little, for a second thread of control.
- The benchmark at first counted the saving of its own set-up, and ran without the huge pages that a replica has. Its first figures were thrown away.

The profile is now flat. To carry each look-up from the apply to the answer might save another eighth, by the profile, but the state would have to call the
master in the middle of an entry. We left it.

**The main job's cold start is not the master's now.** At scale 0.4, in the first two seconds of filling, the master used 0.6 cores, the four followers 0.9,
the proxies 2.8 and the clients 4.5. Over half of the proxies' time was in system calls, on clients' sockets.
