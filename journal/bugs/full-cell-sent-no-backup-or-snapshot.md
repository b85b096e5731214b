# A full cell sent no backup and no snapshot

**Found by** an independent test of the operator's tools in a cell at its limits.

**How it showed.** Once most stores took over half of their disks, every backup and snapshot was cut short within 0.2 s, though the cell was idle. A replica on a new, larger disk never caught up, and one that returned dropped its copy for a snapshot that never came. `backup` blamed "no answer from the cell".

**Cause.** A store that was full called any reader an obstacle, and the replica ends its streams when they are one and the cell has no room. But such a cell has no room whether or not anybody reads.

**Fix.** A full store's readers are in the way only if closing them would help (`storage/reclaim.go`):

- Reclaim has found files that it could free, and that would bring the store within its share, or saves wait for it. This holds until Reclaim has had its turn, or a snapshot that is tried every half second would starve it.
- The old files that they keep are more than the disk has free.

While there are readers, a Reclaim that found nothing is not repeated until something has changed. It would rewrite the tables, and so leave the readers with old ones.

A backup now has an id, and the command asks the replica why it ended. A last chunk with the reason would not do, since a slow reader has filled the connection. Both fields are ignored by 0.8.

**Tests.** `TestReaderOfAFullStoreIsNotInTheWay`, `TestBackupThatIsCutShortSaysWhy`. `TestReaderThatKeepsAFullStoreFromMakingRoomIsInTheWay` and `TestReaderOfAFullStoreCannotFillTheDisk` guard the other side.

**Cost.** Beside a backup, a full store may keep old files in up to half of what is free. A failed backup makes one more call.
