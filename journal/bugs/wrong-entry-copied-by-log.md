# One altered log entry spread, and outvoted the right replicas

## How it showed

Found by an independent review.

An entry was altered on its way into one replica's log, as bad memory would alter it. That replica became master, and two others caught up from its log.
The three outvoted the two that were right, and all five then served a value that nobody had written.

## Cause

Connections and log files each compute their checksums from what is in memory. Nothing covered an entry from its proposer to where it is applied.

## Fix

From cell version 3 the master puts a CRC-32C of the data and the term in each entry that carries a batch. A follower ignores a message in which an entry fails it, and is sent
that again. A replica that finds such an entry in its own log, as it applies or sends it, sets its data aside and is repaired. A salvage fails at it, and says how to stop before it.

Marking states that came by snapshot does not help here, since those that catch up by the log are no copies.
A batch has no checksum until the cell's version is raised.

An independent review then found that an altered entry of consensus itself (a membership, an admission or a master lease) was still accepted and applied,
and no audit covers those. Each now begins with the same checksum, as a protobuf field that earlier releases skip, and so has it in every cell version.

A second review flipped each bit in turn, and two got past. One in the byte that begins that field could make a decoder skip the first member of a membership, and one in
an admission's tag made it a batch, which stops each replica that applies it. Both now fail the check, and the format is unchanged.

## Test

`TestEntryThatIsAlteredOnItsWayIsSentAgain`, `TestEntryThatIsAlteredInTheLogIsNotApplied`, `TestEntryThatIsAlteredInTheLogIsNotPassedOn`,
`TestAlteredEntryOfConsensusIsNotAccepted`, `TestNoFlippedBitChangesWhatAnEntryMeans`.

## Cost

A new kind of entry in cell version 3, four bytes longer. The entries of consensus are five bytes longer. In a cell of five the master computes six checksums of each entry, and a follower two.
