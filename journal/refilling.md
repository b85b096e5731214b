# A replica always catches up

Six known issues had one theme: a follower that needed a snapshot needed two of everything, could be outrun by the log, and could cost the cell its master.
[Catching up](catching-up.md) has the earlier work, and [bad disks](bad-disks.md#dropping-a-state-to-refill) the model that this builds on.

## Dropping the old state

| option | | |
|---|---|---|
| Load the snapshot at a restart | It needed the disk for two copies still, and its peak of memory was higher: see [that attempt](bugs/store-that-could-make-room-counted-as-full.md#still-open). | tried before |
| Drop the store, and keep the log | Votes would need no new rule. But a master that has restarted may have no snapshot as late as that log, so the log must go in the end, and then a floor is needed anyway. | not built |
| Drop only a state that is large | The path that can lose data would then be the one that is seldom run. | not built |
| **Drop both, behind a floor, before every snapshot** | The modelled rules, in `consensus/refill.go`. | built |

A drop is three durable steps: the floor, the empty log, the empty store. In the other order a crash would leave a store behind the log's start, which is damage.
The model had it as one step. It now also lets a drop keep any first part of the log, and its eleven quick searches and eight controls come out as before.

The replica does not restart. It keeps its run, so it needs no new admission, and its proxy keeps its clients. Raft is started afresh on the empty log.

What the model did not show:

- **A late offer would have thrown away a state that had just been installed.** So a follower whose log the master can continue refuses the snapshot, and answers the header as the append that it is.
  That also saves a whole snapshot whenever the acknowledgement of the last was lost.
- **The master need not be told of a drop.** It forgets what a follower held only when that rejects an append below it. Heartbeats' replies would not do, since they overtake acknowledgements.
- **A read by the scrub can straddle both changes of store.** It finds nothing in the empty one, and would be judged against the snapshot's state. So reads belong to one state.
- **A state in doubt is not dropped** (V4), and nor is any below cell version 8. Those still load the snapshot beside the old state.

## Transfers that resume, and spare a link's queue

One mechanism does both (`replica/segments.go`): the stream goes in segments, and the receiver acknowledges each.

| to resume | | |
|---|---|---|
| From the last key, with a new view | Any sender could go on. But the records would be of two positions, and only replaying the log between them over half a state could mend that. | not built |
| From the last key, with the view kept | It needs a second entry into the stream's format and its running checksum, and a stage that can be reopened. | not built |
| **From the last byte, below the format** | The sender keeps what is unacknowledged. Storage knows nothing of it. | built |

So a transfer outlives its connections, and its master, but not its sender's process or its receiver's. The sender tries for as long as the transfer has taken, up to a minute.
A new transfer displaces a broken one at once, so the death of a sender costs no wait.

The window grows by half of each segment that waited under 50 ms more than the quickest, and shrinks likewise, as in LEDBAT.
The sender reads acknowledgements only when its window is full. That spares a goroutine, and can only overstate a round trip.

That was the [first form](bugs/snapshot-fills-a-narrow-link.md#fix) of an earlier attempt over again, and had its flaw: a sender that yields to delay is starved by any connection that does not.
What that attempt lacked was a way to tell whose delay it is. So every 4 s the sender lets all that it has sent arrive, and times one small segment, as BBR does. That is the base from then on.
If it is 150 ms or more, the queue is another's, and the window is lifted until the next measurement. Two snapshots on one link would take each other for that rival, so they measure at the same times of day.

**This was tested only on a simulated link,** with no TCP, and with a rival that is a fixed delay of 400 ms. This kernel has no netem.
On such a link of 10 Mbit/s a queue of 200 ms no longer overflows, with a round trip of 0 or 80 ms, and the transfer takes under 1.25 times what the link needs. A queue of 500 ms overflowed before.
A receiver of release `1c4515cb` acknowledges nothing, and is sent the plain stream.

**The master that resigned between two snapshots** now ignores the complaint of a follower to which it has just sent one, until those that it sent beside that have ended.
The earlier objection was to ignoring every complaint meanwhile. Sound followers still count, and so do failed probes and stalled commits. The price is that in a cell of five with two refilling, a master that is merely slow stays until the second has finished.

## Slowing writes

| option | | |
|---|---|---|
| Take entries while the snapshot comes | The same bytes then wait in the follower's log, which has the same bound. And it must still apply them faster than they come. | not built |
| Report the room that is left, as disks do (B2) | Writes would get half of it at each audit, so they would stop long before a large snapshot ended. | not built |
| **A rate that follows the follower's progress** | `consensus/pace.go`. The master withholds proxies' credit above it, so renewals, reads and locks go on. | built |

The follower reports bytes received and applied, and not entries acknowledged. One that syncs quickly and applies slowly would otherwise look current.

"Always catches up" and "a fault in a minority costs nothing" (P10) conflict for a follower that trickles. The line is 8 MiB a second, the speed below which a snapshot already gave way to another.
A follower below it slows nobody, and may never catch up under a flood. Writes are never slowed below it either.

Three replicas with 1 GiB each and 470 MB of files shared three cores of a busy machine with a flood of writes of 250 kB, and one was wiped. Each row is one run.

| | current after, s | snapshots | the flood meanwhile, MB/s | longest small write, s |
|---|---|---|---|---|
| before | 7.4 | 2 | 33 | 0.04 |
| with the limit | 3.4 | 1 | from 45 down to 9 | 0.62 |

So other writers pay for it too. Three cores could not make a flood that the old program never caught up with: only the scripted test shows that.

## A follower that the majority waits for

No answer leaves until a majority has applied the log (V4), and that rule stays. The choice between log and snapshot was made from fixed rates while the follower was away.
On a busy machine two million operations took 9 s, and not the 4 that was assumed.

Now the master goes by the follower's measured speed, and only once the cell is waiting for it (`consensus/shortcut.go`). Such a follower may have helped to commit, so it cannot drop its log.
Nor can it drop its state alone: if the master then died, the only log with the last commit would have no state under it. So a shortcut is loaded beside the old state, and is refused unless it is under an eighth of the memory.

A follower of three was down through 40 s of overwrites, with 420 MB of files and one core for each replica. It returned, and the other was killed. Each figure is one run on a shared machine.

| | longest write, s | sessions lost, of five with a grace period of 5 s |
|---|---|---|
| replay alone | 9.2, 10.1 | 5, 5 |
| a shortcut beside the replay | 5.7 | 0 |
| and the replay waits while the shortcut comes quickly | 3.4, 3.6 | 0, 0 |

The first form let raft hand out the entries that the shortcut had passed, and skipped them. A random test with slow followers found that the log could be cut before raft had done so, and a campaign then panicked. Raft is now started afresh, as after a drop.

**Still open:** a state that takes over 5 s to send, beside a replay that takes as long. Only answers that rest on no new sum could mend that.

## The speed of a refill

On those three cores, with no load, a wiped replica took 360 MB at 189, 172 and 188 MB/s before these changes, and at 161, 184 and 174 after. Segments cost the receiver about a tenth more CPU, probably for one more copy.
A million files of 500 bytes came at 174, 174 and 137 MB/s. The receiver's profile is mostly the kernel's writes and copies of memory, and the cap of 256 MiB a second is near, so nothing was tuned.

**`region-wipe` was not run at a size that counts.** Packed at scale 0.04, with three replicas and the drivers on those cores, it had no violation and the replica was current in 3.6 s.
That is 58 MB/s, and the worst second meanwhile had a p99 of 227 ms. But the cores were full, and the drivers did not keep up.
