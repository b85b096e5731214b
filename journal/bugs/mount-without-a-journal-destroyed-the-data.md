# A mount of ext4 without a journal destroyed every replica's data

**Found by** an independent test of release 0.8, from a case that [the journal](../no-journal.md#a-mount-with-no-fsck) had seen twice and the guarantees had made an assumption.

**How it showed.** Three replicas on new file systems took 200 writes, and lost power. The disks were mounted for 10 s before `e2fsck`. All three had lost their labels or stores, in 8 runs of 8.

**Cause.** `fsync` there writes an inode but not its group's descriptor, so the kernel's lazy initialisation wipes inodes that it takes for unused. Nothing of Bastion's is running then, so no check at a start can help.

**Fix.** `init`, `restore` and `serve` refuse such a file system before they change anything, also if only the log, a store or the history is linked there. `--allow-no-journal` overrides it, and `bastion dev`, the lab and the tests give that themselves.
We did not try to make it safe: the one call that writes those descriptors, `syncfs`, waits for every other program's dirty pages, and would be needed after each new file.

**Cost.** A replica of 0.8 on such a disk does not start with this release until it is moved or given the flag. Nor does one on ext4 in a container with no `/sys`, where a journal cannot be shown.
A file system that is hidden under an overlay is not recognised.

**Test.** `TestPowerCutsAreNotRiskedOnAFileSystemWithoutAJournal`, on real images.
