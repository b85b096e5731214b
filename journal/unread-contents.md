# A cell of one that cannot read some contents

## The problem

Three known issues had one root: a store had to hold every file's contents, or it was no store.

- A rebuild waited 15 s, and then 15 more, for reads of the old store. Reads that failed for 45 s [cost 116 files of 240](bugs/rebuild-waited-for-ever-on-a-bad-sector.md). Before that it had waited for ever, and a kill lost every file.
- One flipped bit in contents that were not in memory [stopped the cell](bugs/lost-contents-cost-a-cell-of-one-its-other-files.md).
- A kill before the rebuild left data that no start would take, even when only the manifest was damaged.

Any time-out is wrong for some fault. So the store may now say "not read yet", and nothing needs to decide when to give up.

## What we chose

| question | chosen | what lost, and why |
|---|---|---|
| How is an unread file recorded? | By an empty record at its contents' key. The node has the size and checksum already. A write or deletion replaces that record with no new code, and no sum or audit changes. | A record with a magic prefix: a client could write those bytes. A key of its own: every write would have to delete it. A log entry: it would make one disk's trouble part of the replicated state. |
| How are the contents found again? | The old files are searched one by one, and values are known by their checksums. | Keeping the old store open: that ends with the process, and its manifest may be what is damaged. |
| How do they get back? | Straight into the store, if the record is still empty. | Through the state and its next save: the scrub would find the empty record meanwhile, and take it for damage. |
| What does a rebuild read? | All that it can, but it spends at most 5 s on reads that fail. | Nothing, leaving all to the search: the shortest window for a kill, but a damaged manifest would fail every read for a while, and what is only in Pebble's memtable or cache would be lost. |
| Backups | Fail, unless told to leave the files out. They are then ordinary backups. | Saving the empty records and exiting 1: that overwrites last night's file, which may have the only copy. |
| New members | Are refused, so that only a sole voter ever has unread files. If a learner is promoted even so, the old voter resigns and is repaired. | Sending the empty records: then no replica could tell damage that the others can repair from damage that they share. |
| A damaged manifest at a start | Each manifest is written twice. | Merging the tables without one: only the manifest says which blob file a table's values are in. |

The 5 s is still a timer, but it only moves work from before the restart to after it.

Status is open to every client, so it leaves out names that an ACL hides. No metric names a file. The log has them all.

## What went

Two retry loops and their error, the store that was written only for a salvage, and the iterator that was pinned before Pebble was told of a false sync.
An iterator reads tables even for a key that is in the memtable, so with a failing disk it lost the newest contents. Now a stopped database fails each new table, Pebble keeps its memtable, and a plain `Get` works.

**Wrong guess:** we first failed the syncs of blob files too. Pebble v2.1.7 then panics in `Abort`. A table is synced after its blob file, so to fail that is enough.

**Another:** we thought that a corrupt block fails fast. But after a wrong checksum Pebble tries to flip every bit of the block, and did so again for each key in it.
Under the race detector one bad block then held a start up for so long that its client fell into jeopardy. We counted that time toward the 5 s, and then one flipped bit left sound files unread until the search reached them. We then read each corrupt block only once, but two of 90 KB had cost a search 2.9 s. Now a rebuild and a search check each block's checksum before Pebble sees it.

**Found on the way,** by reading: a manifest that had lost its end was opened for writing before anybody saw that it fell short of the log. Pebble then removes the tables that it no longer lists. The position is now checked first, read-only.

On the real program we flipped a byte in two of five files while it was stopped. `1c4515cb` set all its data aside. Now the other files were served, the two gave errors through a SIGKILL, and they came back within 9 s of the bytes being put right.
With its manifests zeroed, a start took 0.2 s for 1 MB of contents, and 2.8 s for 500 MB.

## Costs

- The old store's room, until the last file is found or given up.
- One more small sync for each flush or compaction, on every replica, and one more read-only open at a start.
- While a file is unread, the check of the store reads the nodes twice.

## Still open

- A start with a damaged log or `BASTION` label sets the data aside, even if no record is lost. A salvage then saves it all. To go on by itself a start would have to know whose directory it is, and that the log's end is whole.
- If a damaged block holds nodes, and the process is killed before its rebuild, no copy is left. [The other blocks are now saved](bugs/damaged-block-cost-a-cell-of-one-every-node.md).
