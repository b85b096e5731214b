# One altered log entry spread, and outvoted the right replicas

## How it showed

An entry was altered on its way into one replica's log, as bad memory would alter it. That replica became master, and two others caught up from its log.
The three outvoted the two that were right, and all five then served a value that nobody had written.

## Cause

Connections and log files each compute their checksums from what is in memory. Nothing covered an entry from its proposer to where it is applied.

## Fix

From cell version 3 the master puts a CRC-32C of the data and the term in each entry that carries a batch. A follower ignores a message in which an entry fails it, and is sent
that again. A replica that finds such an entry in its own log, as it applies or sends it, sets its data aside and is repaired. A salvage stops before it.

Marking states that came by snapshot does not help here, since those that catch up by the log are no copies.
The entries of consensus itself (membership, admissions and the master lease) have no such checksum, nor has any entry until the cell's version is raised.

## Test

`TestEntryThatIsAlteredOnItsWayIsSentAgain`, `TestEntryThatIsAlteredInTheLogIsNotApplied`, `TestEntryThatIsAlteredInTheLogIsNotPassedOn`.

## Cost

A new kind of entry in cell version 3, four bytes longer. In a cell of five the master computes six checksums of each entry, and a follower two.
