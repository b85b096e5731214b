# Earlier changes for a replica that has loaded its state

## The problem

The record of changes is in no snapshot and in no store. A replica that had restarted or installed a snapshot, and then became master,
[failed every feed](bugs/snapshot-leaves-feeds-behind.md) that was behind that point. A rolling restart ends in just such a master.

## Options

Only the last was built, so the others have no numbers.

| option | why not |
|---|---|
| Put the record in the snapshot | Up to 80 MiB more, while a majority may be waiting. It does nothing for a restart. |
| Save it in the store | Every write's contents would be written a third time. |
| Never hand over to such a replica | A crash does not choose, and after a rolling restart all are such. |
| The master asks a peer for each page | Rights are judged in the master's own state, so it needs the record, and the peer may be the next to go. |
| Build it from the history on disk | That can be off or trimmed, and is written only with each save. |
| **Fetch it from peers once the replica serves** | |

## The design

A call names the floor of the caller's record, and the answer is about 256 KiB that ends there. So no transfer has any state: any peer may give any piece,
a second snapshot only changes the next call, and what feeds are likeliest to need comes first. It stops when the record is full or no peer has more.

- **Rights and imports.** A piece has the moves between lists and the publications of its own range. A replica keeps only each principal's last move. If that is later than the range, the caller has had it
  with a later piece, or will apply it before it can be master.
- **A peer that is behind** the caller's floor says to ask again. Without that check it would vouch for a range that it has not seen.
- **A feed that needs what has yet to come** is told `OVERLOADED`, which every client already answers by asking again. [The first design](horizon.md#what-else-a-new-master-must-inherit) held the call,
  and made such a replica the last choice for a handover. Neither is needed. A master gives up after 30 s, so the wait ends.
- **ZooKeeper's events** come the same way. Their own history of rights knows only the lists of nodes that exist, so a deleted node's events would have been judged by today's lists.
  Events from before the load therefore go by the feeds' history, which has all lists.
- **Versions.** Nothing is asked below cell version 8, so beside `1c4515cb` all is as before. A call names the format of the record, and `TestRecordsAreOfTheirFormat` fails if that changes unnoticed.

## What the tests found

One test loads two replicas in turn, each taking pieces from the other while that is behind or ahead, and compares every session's feeds with those of a replica that was never loaded.

- Loading a list counted all its members as having joined at that revision. No feed could be from before then, so it had never mattered. With the earlier record it gave each of them `MISSED`.
- A piece first ended at a block's edge. A young record has many small blocks, and each restart would have handed those on and added its own. Pieces now cross blocks.

The test on real replicas failed once in 20 runs, at the lowest priority on a machine with seven times as much work as cores. That run took 67 s, and its feed was told that it was too far behind.
The run left no trace of why. But a master then gave up on all its peers after 2 s, and a follower on those that seemed silent. Both now go on asking.
It then passed 11 runs of 11 on a machine that was busier still. Ten more were cut short by their time limit, none of them while it was fetching.

## Cost

`BenchmarkPieceOfEarlierChanges`, on a machine that others kept busy: a piece of small writes took the giver's loop 0.40 to 0.49 ms, and the taker's 0.55 to 0.58 ms, in three runs. An earlier run, on busier cores, gave 0.87 and 0.72.
The giver rests 2 ms after each piece, and the master is asked last.

## Not done

The simulator fetches no pieces, so its loaded states behave as before. A peer that is silent for the first 2 s is not asked when it returns, if another has answered.
