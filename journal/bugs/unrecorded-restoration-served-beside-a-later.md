# A cell that `b30bd03c` restored served beside a later restoration

**Found by** an independent test of the operator's tools.

**How it showed.** `prod.1` was restored by `b30bd03c`, upgraded and stopped. `prod.2` was restored from the same backup. `prod.1` returned and met it, and both took writes.

**Cause.** That release recorded no ancestors, so its cell looks like a copy or a stranger.

**Fix.** Every cell keeps a hash of its first state. `restore` computes what `b30bd03c` would have made of the backup, and counts a cell beside its directory among its ancestors if that has the same hash (`admin/unrecorded.go`).
On the real programs, copies by this release and by `10c139ec` went on serving, as did a restoration of another cell with the same name and files.

**Test.** `TestRestoreSupersedesOnlyAnUnrecordedRestorationOfItsBackup`.

**Cost.** Beside such a directory, a backup of `b30bd03c` is read three more times. The founders that had one [tell the others](old-cell-was-forgotten-with-the-founders-disks.md) the id.

**What is left.** By reading: a cell from another backup, one whose directory is beside no founder's, and one whose founders' names are neither its members' nor the backup's.
`TestKnownIssueUnrecordedRestorationServesBesideOneThatWasPreparedElsewhere` shows the second.
