# The check of the store, and its rebuild, could lose a cell of one

## How it showed

Found by an independent test of [that fix](running-replica-never-checked-its-store.md), before any release.

| what happened | cause | fix | test |
|---|---|---|---|
| One rotten bit in a blob file lost every file, though a backup would still have been sound | The check emptied the block cache, which had the last right copy | It reads blob files past the cache | `TestCheckFindsRotInEachKindOfFileAndKeepsWhatIsCached` |
| Rot in the manifest passed the check, and lost the store at the next start | It was not read | Its chunks are held to their checksums | The same, and `TestManifestThatIsBeingWrittenIsNotTakenForDamaged` |
| A disk that was full for 6 s failed the rebuild | It was tried once | It is tried until there is room | `TestRebuildWaitsForRoom` |
| Each rebuild kept 189 MB, and passed the limit on memory | A callback for the process's end held each old replica, and garbage was left between the steps | The callback is stopped, and garbage is freed | Only the tester's script |

## Cost

A replica that waits for room does not stop at SIGTERM, since its memory has the only sound copy. Two of Pebble's formats are now read by our code.

## What it left

Only a start checked [the log and the labels](cell-of-one-never-checked-its-log.md), or found a manifest that was missing or had rot in a chunk's length.
Four rebuilds of a full cell with a limit of 1,024 MiB still peaked at 953 to 1,030 MiB, and at 1,027 to 1,269 in a build with cgo, since [a rebuild held two states](check-of-the-store-needed-a-second-state.md).
