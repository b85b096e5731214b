# Backups that failed kept the alert silent

**Found by** an independent test of the operator's tools.

**How it showed.** After the rise to version 7, every backup by the command of `10c139ec` failed, and `BastionNoRecentBackup` could not fire. A full disk on that machine would have done the same.

**Cause.** A replica counted each backup that it had sent. No step said to upgrade that machine.

**Fix.** The command tells the replica once it has verified and saved the backup, and only that is counted. It takes a second call, since the backup ends with its connection. The runbook and the changelog have the step. The cost is that an older command's backups raise the alert even while they are good.

**Test.** `TestOnlyABackupThatWasSavedIsCounted`.
