# One damaged block cost a cell of one every node

Found by an independent test of disks. A cell of one that started with one wrong byte in a block of nodes set its data aside, and no salvage could read it: a scan ends at the first bad block.

**Fix.**

| damage | now |
|---|---|
| One byte of a block | The block's CRC says which (`storage/mend.go`). A start writes a new store, and serves with nothing lost. So does a salvage. Wider damage passes for one byte about once in a thousand, so the result must have the state's sum. |
| More | `backup --data --without-damaged-files` saves every record whose newest version can be read (`storage/remains.go`), and prints the range of paths in which others may have been. A lost directory is made again, for administrators alone (`state/remains.go`). |

**What lost.** To serve by itself after wider damage: a lost file would be called absent, and a lost lock free, which are wrong answers.
To scan around the bad block: an older table would give back what that block had replaced or deleted. Each key is instead looked up, which fails unless the newest version is sound.
To read a bad block without its checksum: its keys may be wrong too, with the same effect.

**Tests.** `TestCellOfOneThatStartsWithAWrongByteInABlockOfNodesLosesNothing`, `TestSalvageLosesOnlyTheNodesOfADamagedBlockAndSaysWhich`, `TestRemainsMakeAStateWhateverIsLost` and `TestEachWrongByteOfABlockIsMended`.

**Cost.** Such a salvage holds the nodes' records in memory beside the state. It replays the log on what remains, so an entry that depended on a lost record can have another effect, and it says so.

**What is left.** After wider damage the start still sets the data aside. If the block is the first of the newest table it has the store's position and the cell's own record, and a salvage fails.
In a cell of under about a hundred nodes that block has them all. `TestKnownIssueCellOfOneThatStartsWithADamagedBlockOfNodesLosesThem` now damages eight bytes.
