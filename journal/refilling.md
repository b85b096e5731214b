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
On a simulated link of 10 Mbit/s a queue of 200 ms no longer overflows, with a round trip of 0 or 80 ms, and the transfer takes under 1.25 times what the link needs. A queue of 500 ms overflowed before.
A receiver of release `1c4515cb` acknowledges nothing, and is sent the plain stream.
