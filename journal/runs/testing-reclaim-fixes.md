# Independent testing of the relocation of live records

Commit 00549308 was tested against the release 847fe015, with the real programs as separate processes.

## What was run

Four runs, of 85 to 170 s, put three replicas on small disks, two of which had shrunk. Eight clients wrote, deleted and read back numbered values, and checked every file after handovers and after power cuts of the whole cell.
Replicas were killed, kept away until they needed snapshots, and lost power, on a strict file system and on ext4. Backups were taken and verified. In two runs replicas went back and forth between the two releases.
About 190,000 changes were acknowledged. No read was wrong, and no replica was seen in doubt. Relocation was not frequent: a build that counted it saw 23 in a like run of 85 s, so few faults will have struck in the middle of one.

Other runs compared the two releases with files at 30 to 72% of a shrunken disk, and put 400 MiB of files on disks of about 2 GiB.

## Finds

1. On a store of over 320 MiB, Pebble drops the two deletions with which `compactAll` means to span the lowest level. If saves are waiting, the rewrite then does nothing, for ever, and writes stop.
   A kill under load can cause it, and so can a disk that shrinks. The release 847fe015 has the same bug. The threshold is ten times `TargetFileSizes[1]`, which very probably explains the fix that failed.
2. With files at 36 to 39% of a shrunken disk, the store counts as full for a moment about every 2 s, and 5 to 8% of tries to overwrite are refused. In 847fe015 under 0.5% are.

The fix is better than the bug, since a replica no longer stays full. Its changes to older tests only add a size of value. But 6332732f loosened the fix's own test, whose earlier form now fails.

## Leads not tried

Only the code of the slower offers of snapshots was read. The fixes to KeepAlives, to probes during a snapshot and to moves were not tried.
Nor were power cuts aimed inside a relocation, a full tour of audits, or stores of several GiB.

What became of the finds: [the first](../bugs/rewrite-of-a-large-store-does-nothing.md), and [the second](../bugs/compaction-that-does-not-fit-fills-the-disk.md#still-open).
