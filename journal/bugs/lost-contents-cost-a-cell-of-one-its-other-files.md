# Lost contents cost a cell of one all its other files

**Found** beside [an earlier fix](rebuild-beside-caching-clients-lost-a-cell-of-one.md), and left open then.

**How it showed.** One bit flipped in the stored contents of a file that was not in memory. The replica set its data aside, and `backup --data` refused that copy.

**Cause.** A salvage needed every record. And a rebuild that failed wrote nothing, though the damaged block may also have held records that memory still had.

**Fix.** `backup --data --without-damaged-files` loads all but the contents, which must add up to the saved sum, and replays the log, which reads no contents.
It then holds each file's stored contents to its node's checksum, and deletes and names those that fail. One that the log has replaced is not lost. The backup is verified as any other is.
Lists of principals stay in their nodes, so none is ever left out. A sole voter whose rebuild has failed first writes all that it still has to a new store, which is set aside with the old one.

It takes a flag, which the plain command's error names. Otherwise the runbook, or a script, could prefer a copy that lacks files to a whole one of the same index.

**Test.** `TestCellOfOneThatHasLostContentsLeavesItsOtherFilesToASalvage`, `TestSalvageLeavesOutOnlyTheFilesThatAreLostAndNamesThem`, `TestSalvageOfSoundFilesIsRightWhereverABitFlips` and `TestLeavingOutFilesOfEveryKindLeavesASoundState`.

Our first version passed those, but on the real program it left out 484 of 621 files for 14 flipped bits. After a value that it cannot read, Pebble's iterator finds no later key until it has been moved back.
`TestRebuildReadsTheValuesAfterOneThatIsDamaged` shows that.

**Cost.** What such a replica sets aside is up to twice as large. This salvage reads the contents twice.

## Still open

- The cell does not go on by itself, since to say that a lost file is absent would be a wrong answer: `TestKnownIssueLostContentsCostACellOfOneItsOtherFiles`.
- All the contents that share a damaged block are lost, as are those that it refers to.
- If the replica was not running, and the block also holds nodes, as in a small store, the salvage still fails. It could not name what is missing.

**Later:** [unread contents](../unread-contents.md) ended most of what this page leaves open, and replaced its tests of that.
