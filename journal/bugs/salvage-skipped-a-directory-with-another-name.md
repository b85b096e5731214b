# The runbook's salvage skipped a directory that was not named for the cell

**Found by** an independent test of the runbook.

**How it showed.** Two replicas kept their data in `/var/lib/bastion/data`, and a later one in `prod`. The salvage read only that one, which was behind, and succeeded. An acknowledged write was lost.

**Cause.** The job's check allows any name in `/var/lib/bastion`, but it looked only for the cell's, and took its absence for a lost disk.

**Fix.** It saves every data directory there whose label does not name another cell. "Replace a disk" had the same assumption, and now reads the machine's setting.

A test of the fix found that it still missed a directory that had lost its label, and that a comment or a quoted key passed the check. So one function now reads the setting, for the check and for both jobs.
That test also found a bug of the fix: a directory on a disk mounted below `/var/lib/bastion` was moved off that disk. It is now set aside where it is.

**Tests.** `TestSalvageFindsADirectoryThatIsNotNamedForTheCell`, and the four after it in `lab/snippets/settings_test.go`.

**Cost.** A directory that has two names there, by a link, is saved twice.
