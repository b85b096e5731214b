# An independent check of unread files, checks of the disk, and renewed folders

## Method

The real programs ran on ext4, with and without a journal, on a loop device over a FUSE file. That file can fail a sector, garble it, or drop every write after the nth.
It does not reorder writes. A client kept each acknowledged value, and read them all back: an answer had to be that value, or the error for an unread file.

| tried | how much | result |
|---|---|---|
| One bad sector in a cell of one, under writes: in a table, blob, manifest, spare, options, segment or label. Then a check, SIGTERM, SIGKILL or power cut. Then the sector is mended. | 36 trials before the fixes, 17 after | No wrong answer, and every unread file came back. With a failing sector in the log or among the nodes, a start kept its data in place until the sector was mended. A damaged `BASTION` label needed a salvage, as is known. One start failed, after a power cut across which the script had kept the witness. It did not recur, and was not traced. |
| A power cut after the nth write of a start: a sound one, followed by `1c4515cb`; one that repairs a label; one that leaves files unread | 75, 101 and 64 cuts | Nothing lost |
| SIGKILL after each change of names in a start, then each program and its salvage | 19 steps | Bug 1 |
| A bad sector beneath the page cache, in a cell of three | 200 s | Bug 2 |
| Unread files by HTTP, ZooKeeper, Python and both command lines: reads, export, watch, locks, overwrites, deletions, backups, `member add` | at versions 7 and 8 | Never absent, empty or stale. Bug 3 |
| Restarts on tmpfs, overlayfs and its lower layer; a log that is a symbolic link or a mount; hard links; 0 to 30 MB free | 16 cases | Nothing lost, and the witness kept its proof |

Not tried: gRPC, DNS, feeds and transactions with unread files; a real failed sync of the data directory; what a check costs a busy replica.

## Bugs

1. **A kill in a start, and then a step back, destroyed the log.** [The swap is now atomic](../no-journal.md).
2. **A replica with a bad sector exited at each check, and was never repaired.** It did so after 66, 134 and 195 s. The check read the disk, but the start that was to decide read the page cache.
   One passing failure stopped it too. A check now tries again for 15 s, as a start does, and then takes it for damage. The last check before a stop does not wait.
   To drop the file's pages would have let the start decide, but they may be the last right copy.
3. **A step back gave up the unread files.** At version 7, `1c4515cb` took the empty records for damage, and set all aside but `unread-1`. The new program then had an empty state, and removed that folder.
   The directory now states version 8 before it has such a record, so `1c4515cb` refuses it unchanged. That stays so after the files have been found, since a label is never lowered.

## The cost of a restart

A cell of one with 2 GB, on ext4 with a journal, in an image in memory, on three busy cores. Each is the median of seven starts after SIGKILL, taken in turn.

| | until ready, s | written, MB |
|---|---|---|
| `1c4515cb` | 1.25 | 2 |
| renewal on every file system | 1.28 | 36 |
| renewal only without a journal | 1.24 | 2 |

Without a journal a start still writes 21 to 36 MB. With 300 MB on this machine's own disk it took 0.91 s, against 0.88 s.
