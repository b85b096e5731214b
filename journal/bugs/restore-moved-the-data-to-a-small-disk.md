# The runbook's restore moved the data to a disk that was too small

**Found by** an independent test of the operator's tools.

**How it showed.** Each replica's directory was a link to a large disk, as the runbook allows. The job stopped the cell, and filled the small disk that has `/var/lib/bastion`. Nothing was lost.
A salvage also failed, after it had stopped the cell, if the data was in a subdirectory of the cell's folder.

**Cause.** The new cell always goes in `/var/lib/bastion`, and a link that was prepared there counted as an earlier cell. The salvage always tried the cell's folder itself.

**Fix.** The job refuses such a move before it stops anything, and accepts a link to an empty directory. It makes no link itself: the old disk may be the one that failed, and the unit may not be allowed to write there.
The salvage leaves out a folder that only holds the data. It still fails for an empty directory, which may be a disk that is not mounted.

**Tests.** `TestRestoreOntoASmallerDiskStopsNothing`, `TestRestoreUsesALinkOnlyToAnEmptyDirectory` and `TestSalvageLeavesOutTheFolderThatHoldsTheData`.

**Cost.** The old directory may be larger than the new one would be, so a restore that would just fit can need a link.

**What is left,** by a test of the fix. The job measures the old directory and not the backup, so with emptied disks it can still fill a small one. It does not check that the replica may write where a link leads. Either way the restore fails, and loses nothing.
