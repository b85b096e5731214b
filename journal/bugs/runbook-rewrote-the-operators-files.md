# The runbook rewrote its operator's files

**Found by** an independent test of the runbook's upgrade and restore.

**How it showed.** An upgrade dropped `ReadWritePaths` from a unit. A restore left a proxy whose file said `"cell":` at the old addresses. Both succeeded.

**Cause.** The runbook had a reader for units and one for YAML, in `sed` and `awk`. Each earlier fix had taught them one more spelling.

**Fix.** Both readers are gone.
- A unit is compared, byte for byte, with the copy that was last sent. If it differs it is left alone, as a package manager would.
- Files of settings go through `bastion config`, which is the servers' own reader. An edit replaces one setting's lines, and is read again before it is believed.
- Whether a unit, a drop-in or an environment file overrules the file is not worked out at all. The job looks at the running process, where systemd has already done that.
- An upgrade checks that the program which it replaced is the one that runs, since it no longer puts `ExecStart` right.

**What lost.** A second file, owned by the runbook and read after the operator's, would have needed no edits. But `replica.yaml` would then name a cell that is gone, and a release that does not read the second file would start it.
Writing the file afresh with the YAML library keeps comments, and loses blank lines and line endings.

**Tests.** `TestUpgradeLeavesAChangedUnitAsItIs`, `TestRestoreChangesOnlyTheLinesThatNameTheCell`, `TestRestoreFailsWhereAServerDoesNotGoByItsFile`, `TestEditChangesOnlyOneSettingsLines`.

**What is left.** A server that is stopped cannot be looked at, so its override shows only when the job starts it. The job then fails, and `finish_restore` goes on once that is mended.
