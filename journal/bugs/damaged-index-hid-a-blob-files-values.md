# A damaged index hid all the values of a blob file

It was listed as open when unread files were built, and an independent review asked for it again (K109).
In a real cell of one, with the last 60 bytes of each blob file zeroed, all of 3,000 files stayed unread, though every value was intact.

**Cause.** The search for unread contents found a file's blocks only through its index.

**Fix.** A file that cannot be opened is scanned (`storage/blobscan.go`). A block's header gives its length, and its checksum confirms it. The same cell then read all 3,000.
The scan has its own decoder, since Pebble's checks no bounds, and a client's file may look like a block.

**Test.** `TestSearchFindsTheValuesOfABlobFileThatHasLostItsIndex`.

**Cost.** One more reading of such a file at each start, in 8 MiB of memory.

**Not mended.** A block of nodes that is damaged while the only replica is down has no other copy, unless every record were stored twice.
`TestKnownIssueCellOfOneThatStartsWithADamagedBlockOfNodesLosesThem` shows it.
