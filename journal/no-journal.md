# File systems without a journal

**Partly superseded:** such a file system is now [refused by default](bugs/mount-without-a-journal-destroyed-the-data.md). What follows still runs under `--allow-no-journal`.

## The problem

ext4 without a journal counts a block as clean once it has failed to write it. [A start made and removed a file](bugs/failed-sync-of-names-without-a-journal.md) to have a folder written again, which is sure only for a folder of one block.
The guarantees assumed a journal.

## Options

| | |
|---|---|
| Refuse to start there | It was the plan, and the simplest. But the virtual machine on which we build has just such a root, so every test and every `bastion dev` there would have stopped. Its users would have no remedy either. |
| Note a failed sync, and distrust that folder | The process can die before it knows, and the note would go to the failing disk. |
| Change every block of the folder | No call chooses a block, and one whose last name was removed has nothing to change. |
| Renew both folders at every start, on every file system | We built this first, since nothing is detected, and every test of a restart runs it. But a start then wrote 21 to 36 MB, where it had written 2. |
| **Renew both folders unless the file system is known to have a journal** | Most disks pay nothing. The tests' simulated disk renews, as does the machine on which we build. |

A start links the files into `X.new`, syncs that, and swaps it for `X` by one `renameat2` in the data directory, which has one block.
The last two segments are copied, since the blocks that map a growing file can be lost in the same way. Pebble writes a new manifest at each start anyway.

We had [turned this down](bugs/failed-sync-of-names-without-a-journal.md#still-open) for two reasons. It needs room: now a full disk gets only the links. The swap was not atomic: now it is.

**Wrong guess:** we first swapped by two renames, and had a start put `X.old` back. [An independent test](runs/check-of-disks.md) killed a start between them, and went back to `1c4515cb`.
That found no log, and set the rest aside. The next start of the new program then removed both copies of the log as leftovers.

## A bug that needed no failed sync

We ran the real program on ext4 without a journal, copied the image as a power cut would leave it, and ran `e2fsck`. We expected to see the log's name lost.
Instead the store did not exist, in 3 runs of 3. Pebble syncs the folder of a new marker, and not the marker, so the name led to an inode that was never written.
So a power cut soon after a start could damage the data. Markers are now synced.

| build | the data, after the cut |
|---|---|
| `1c4515cb` | set aside, 3 of 3 |
| renewal and [the spare manifest](unread-contents.md) | damaged, and repaired at the start, 3 of 3 |
| markers synced, no renewal | sound, 3 of 3 |
| both | sound, 3 of 3 |

In those runs a sync of the log's folder, of 1,500 names, had been made to fail. That did no harm even without the renewal, and we did not find out why.
So only the tests' model of such a disk shows what the renewal gains: without it both the log and the store lose names.

## Cost

Of the first design, on a disk without a journal. A cell of one, on three busy cores, three starts each. This includes the second read-only open of the store.

| contents | `1c4515cb`, s | now, s |
|---|---|---|
| 1 MB | 0.08 to 0.10 | 0.12 to 0.18 |
| 500 MB | 0.55 to 0.70 | 0.81 to 1.14 |

It ran on ext4 with and without a journal, XFS, btrfs, tmpfs and overlayfs, and as an unprivileged user. ZFS and macOS were not run.

## A mount with no fsck

We had only read that this can lose data. It can: 5 MiB were written and synced, and a copy of the image was mounted. The file read well, and every one of its blocks was in the kernel's list of free ones.
`fsync` writes the inode and the data, and never the bitmaps.

| option | |
|---|---|
| `syncfs` before any new block is relied on | It would end the case. But it waits for every other program's dirty pages, and a `sync` has taken 18 minutes on a shared machine. |
| `fsync` of the device, which writes only such maps | It needs root. |
| Read the superblock's mark of a clean unmount | So does that. |
| **Compare the files' extents (`FIEMAP`) with the free ones (`GETFSMAP`) at each start** | Anybody may ask for both. It finds the danger itself, so a file system that happens to be sound needs no person. |

On a disk of its own the replica is the only writer, so nothing is lost. Where another program writes first, nothing of Bastion's has run, and the checksums find a damaged disk.
A freed inode is not looked for: the check has opened every file, and the kernel then fails a creation that would take one, as it did in that trial.

**The mount itself can destroy data.** An independent test twice found a synced blob's inode zeroed, in some hundreds of cuts. `e2fsck` on either image as the cut left it kept the blob.
One of the two lost it again when it was only mounted for 8 s, with no program running. We infer that the kernel's lazy initialisation wiped the part of the inode table that a stale descriptor called unused.
Nothing of Bastion's runs in that. The replica reported unread files, and gave no wrong answer.

## Stale names and inodes

The same test ran `e2fsck` after each refusal, and read everything back. Nothing orders a removal before the reuse of what it frees, so `e2fsck` met two owners, and kept the wrong one.

| on the disk | after `e2fsck` |
|---|---|
| A removed manifest's name, whose inode had become the history's folder | The folder had the manifest's name, and the replica did not start. |
| A replaced label's inode, whose block had become part of a segment's map | To give each its own copy, it garbled the segment, which had been whole. A cell of one set its data aside. |

Now a file that is removed or replaced, and a renewed folder, is held open while its folder and then its own inode are synced. That is two syncs more for each, and only on ext4 without a journal: a restart makes 57, where it made 36.
Our first try synced only the folder. That ended the stale names, and left the stale inodes.

| trials of up to three cuts, in blocks of 1 KiB | before | after |
|---|---|---|
| with `inline_data`: it did not start | 5 of 8 | 0 of 8 |
| without extents: the log was garbled | 3 of 8 | 0 of 8 |
| plain, or without extents: `e2fsck` found a block with two owners | 9 of 16 | 0 of 16 |

With the default features and blocks of 4 KiB we saw no harm in 14 trials before the change. The trials after it were mounted with `noinit_itable`, to keep the case above out of them.

## What it still assumes

- `fsck` mends the counts of links after a power cut.
- A folder that cannot be renamed or linked stays as it is: a mount of its own, a symbolic link, an overlay's lower layer, a file system without links or `RENAME_EXCHANGE`.
- The folder of a store that a snapshot has replaced, and a restored cell's `HEARD`, are freed with no order. Their callers do not stop for a failed sync, so they must not sync the data directory.
