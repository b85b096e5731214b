# Numbers that no other cell issues

## The problem

Three faults had one cause: every cell counted its revisions from the same start.

- A cell that was founded again accepted the old one's ETag for other contents.
- Two restores of one backup issued the same generations and sequencer numbers.
- With all disks rolled back, a cell granted sequencer 17 after 21, and a proxy that had kept running served an overwritten value.

## The options

Only the last was built.

| option | verdict |
|---|---|
| The cell's id in each ETag | It leaves generations, and breaks callers that make a tag from a generation. |
| Start a new cell at the time in microseconds | Sequencers would rise across a restore only if clocks were right. |
| Remember the highest epoch and revision, as ZooKeeper's clients do their zxid | An image from the present epoch elects a higher one, and new clients' writes soon carry its revision past the mark. |
| **Each master skips to the time of day, and the state keeps the gaps** | Chosen. |

The time goes in the 48 bits below the incarnation, so restores still rest on the incarnation alone, and JSON numbers stay below 2^53 as before.
A lost past lies wholly in the next master's gap, so one number is enough to know it, however far the cell goes on, and the epoch adds nothing.
A proxy has the gaps from the master's heartbeat, and judges itself and its clients with no further message. So a failover waits for nothing new.

A wrong guess: the gap first included the revision that was skipped to. But a master that has yet to draw another answers at that one.

Another: we took a gap that a master had only planned for proof. In simulated seeds 7101157 and 7101183, a proxy lost its master and then said of a sound cell that it had gone back.
A master that is deposed before it can skip goes on reporting its gap, and a successor whose clock is earlier draws revisions inside that. A proxy now ignores the planned gap of an
epoch below the one that it has heard from. One that has heard only the deposed master could still turn away a client of the successor's, until it learns better; no seed has shown that.

## What it does not catch

- A caller that has restarted, or that saw nothing of the lost past.
- A gap is forgotten after 32 more masters.
- There is no gap below cell version 4, if the new master's clock is behind the numbers, or if the cell has drawn more than 65,536 a second
  since its last master began. A proxy then still refuses a new master whose revision is below its own.
- Two cells that run side by side can draw the same number, if one has drawn more than 65,536 for each second by which the other's master began later.
  To pass, a generation must then be that of the same file. A sequencer has a random tag besides.

## The cost

By arithmetic; the main job was not measured for this change by itself.
A revision takes 7 bytes where it took up to 4, which is about 10 bytes more for each node on disk, and none in memory. A frame with replies gains 8 bytes,
and the master's heartbeat to each proxy about 6 for each gap. A proxy looks once at each client when the master changes, as it already did.

## A restore beside a living cell

`restore` greets each member that the backup names, and refuses if one is of that cell or of a restoration of it. It also refuses if it cannot tell: a server wants
credentials that it lacks, or takes the connection and is silent, as a paused one does. A member that cannot be reached is taken for stopped, after up to 3 s.
Rehearsals need a way past, so `--as-copy` makes a cell that the old one's id does not lead to.
